"""A copy of a ranch that follows its view stream, as the console does."""

import contextlib
import json

from cuesta.client.transport import Request, RetryPolicy, Transport


class RanchCopy:
    def __init__(self):
        self.cursor = ""
        self.ranch = self.gateways = None
        self.collars = {}
        self.herds = {}

    def apply_update(self, update):
        self.cursor = update.get("cursor", self.cursor)
        self.ranch = update.get("ranch", self.ranch)
        self.gateways = update.get("gateways", self.gateways)
        if update.get("is_reset"):
            self.collars.clear()
        for dev_eui in update.get("removed_collars", ()):
            self.collars.pop(dev_eui, None)
        self.collars |= {collar["dev_eui"]: collar for collar in update.get("collars", ())}
        for fields in update.get("telemetry", ()):
            self.collars[fields["dev_eui"]] = self.collars[fields["dev_eui"]] | fields
        for herd_id in update.get("removed_herds", ()):
            del self.herds[herd_id]
        self.herds |= {herd["id"]: herd for herd in update.get("herds", ())}
        for progress in update.get("herd_progress", ()):
            herd = self.herds[progress["id"]]
            edits = zip([herd["current_edit"], *herd["scheduled_edits"]], progress["rollouts"], strict=True)
            current_edit, *scheduled_edits = (edit and edit | rollout for edit, rollout in edits)
            counts = {name: value for name, value in progress.items() if name != "rollouts"}
            edit_fields = {"current_edit": current_edit, "scheduled_edits": scheduled_edits}
            self.herds[herd["id"]] = herd | counts | edit_fields


@contextlib.asynccontextmanager
async def follow_view(url, token, ranch_id, copy):
    """Yield an iterator that applies each message to `copy`, and then yields it."""
    transport = Transport([url], token, RetryPolicy(timeout_s=0), None)
    request = Request(
        "GET", f"/v1/ranches/{ranch_id}/view/stream", {"cursor": copy.cursor, "duration_s": "600"}
    )

    async def apply_messages(messages):
        is_first_message = True
        async for message in messages:
            if is_first_message:
                copy.herds.clear()
                is_first_message = False
            copy.apply_update(update := json.loads(message))
            yield update

    try:
        async with contextlib.aclosing(transport.stream_messages(request)) as messages:
            yield apply_messages(messages)
    finally:
        await transport.close()
