"""Decides when webhooks are sent: reordering, retries, duplicates, and disabling after failures.

Each ranch is one application with its own webhook, so failures are counted per ranch.
"""

from collections import Counter
from math import inf

from msgspec.structs import replace

from cuesta.simulator.world.context import CellContext
from cuesta.simulator.world.messages import Webhook
from cuesta.simulator.world.randomness import draw_event


class WebhookSender:
    def __init__(self, context: CellContext) -> None:
        self._events = context.events
        self._settings = context.scenario.network_server
        self._random_generator = context.create_stream("webhooks")
        self._failure_counts: Counter[str] = Counter()
        self._disabled_until_s: dict[str, float] = {}
        self._crash_time_s = -inf

    def send_webhook(self, webhook: Webhook) -> None:
        if draw_event(self._random_generator, self._settings.reorder_probability):
            self._delay_webhook(webhook, self._draw_replay_delay())
        else:
            self._emit_webhook(webhook)

    def complete_webhook(self, webhook: Webhook, succeeded: bool) -> None:
        if not succeeded:
            self._handle_failure(webhook)
            return
        self._failure_counts[webhook.ranch_id] = 0
        if not webhook.is_duplicate and draw_event(
            self._random_generator, self._settings.duplicate_probability
        ):
            self._delay_webhook(replace(webhook, attempt=1, is_duplicate=True), self._draw_replay_delay())

    def discard_webhooks(self) -> None:
        """Drop every delayed webhook, and the retries of those in flight, as a crash does."""
        self._crash_time_s = self._events.time_s

    def _handle_failure(self, webhook: Webhook) -> None:
        settings = self._settings
        self._failure_counts[webhook.ranch_id] += 1
        if 0 < settings.disable_after_failures <= self._failure_counts[webhook.ranch_id]:
            self._disabled_until_s[webhook.ranch_id] = self._events.time_s + settings.disabled_interval_s
        if webhook.attempt <= len(settings.retry_delays_s):
            retry = replace(webhook, attempt=webhook.attempt + 1)
            self._delay_webhook(retry, settings.retry_delays_s[webhook.attempt - 1])

    def _draw_replay_delay(self) -> float:
        return self._random_generator.uniform(0, self._settings.max_replay_delay_s)

    def _delay_webhook(self, webhook: Webhook, delay_s: float) -> None:
        self._events.schedule(self._events.time_s + delay_s, self._emit_delayed_webhook, webhook)

    def _emit_delayed_webhook(self, webhook: Webhook) -> None:
        if webhook.time_s > self._crash_time_s:
            self._emit_webhook(replace(webhook, time_s=self._events.time_s))

    def _emit_webhook(self, webhook: Webhook) -> None:
        if webhook.time_s >= self._disabled_until_s.get(webhook.ranch_id, -inf):
            self._events.emit(webhook)
