"""Times the webhooks of a real-time run, and tells the consoles which receipts they must show."""

import time

from cuesta.simulator.measurement.consoles import Consoles
from cuesta.simulator.measurement.samples import Operation, Samples
from cuesta.simulator.run.access import BackendAccess
from cuesta.simulator.run.webhooks import WebhookSender, is_success
from cuesta.simulator.scenario import NetworkServerSettings
from cuesta.simulator.world.messages import Webhook


class TimedSender(WebhookSender):
    """A latency starts when the webhook is due. Every `started_at` is the monotonic time of time 0."""

    def __init__(
        self,
        access: BackendAccess,
        settings: NetworkServerSettings,
        samples: dict[Operation, Samples],
        consoles: Consoles,
    ) -> None:
        super().__init__(access.webhook_url, access, settings)
        self._samples = samples
        self._consoles = consoles
        self._confirmed_versions: dict[str, int] = {}

    async def send_webhook(self, webhook: Webhook) -> int | None:
        samples = self._samples["webhook"]
        scheduled_at = samples.started_at + webhook.time_s
        version = webhook.report.confirmed_version if webhook.report and not webhook.report.is_faulty else 0
        is_receipt = version > self._confirmed_versions.get(webhook.dev_eui, 0)
        status = await super().send_webhook(webhook)
        for each in (samples, self._samples["receipt"]) if is_receipt else (samples,):
            if is_success(status):
                each.record_success(scheduled_at, time.monotonic())
            else:
                each.record_failure(scheduled_at)
        if is_success(status) and version > self._confirmed_versions.get(webhook.dev_eui, 0):
            self._confirmed_versions[webhook.dev_eui] = version
            self._consoles.expect_receipt(webhook.ranch_id, webhook.dev_eui, version, scheduled_at)
        return status
