"""Counts how webhooks end. An ingress sends its counts to a node, which exports them with its own."""

from collections import Counter

from cuesta.service.http.asgi import HttpError
from cuesta.service.logs import ThrottledWarning
from cuesta.service.webhooks.webhook import Webhook


class OutcomeCounts:
    def __init__(self) -> None:
        self.counts: Counter[str] = Counter()
        self._refusal_warning = ThrottledWarning("webhook_refused")

    def count_refusal(self, error: HttpError) -> HttpError:
        self.counts[error.code] += 1
        self._refusal_warning.log(status=int(error.status), code=error.code, reason=str(error))
        return error

    def refuse_webhook(self, error: HttpError, webhook: Webhook) -> None:
        webhook.respond(self.count_refusal(error))
