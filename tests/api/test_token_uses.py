"""The last uses of tokens share their writes."""

import asyncio

from cuesta.api.token_uses import TokenUses
from cuesta.service.runtime.tasks import BackgroundTasks
from cuesta.storage.people import tokens


async def test_the_uses_during_a_write_form_one_batch(monkeypatch):
    batches, may_finish = asyncio.Queue(), asyncio.Event()

    async def record_uses(_database, token_ids):
        batches.put_nowait(token_ids)
        await may_finish.wait()

    monkeypatch.setattr(tokens, "record_uses", record_uses)
    uses, tasks = TokenUses(), BackgroundTasks()
    uses.record_use(None, tasks, "first")
    assert await batches.get() == {"first"}
    for token_id in ("second", "third"):
        uses.record_use(None, tasks, token_id)
    may_finish.set()
    assert await batches.get() == {"second", "third"}
    await tasks.aclose()
