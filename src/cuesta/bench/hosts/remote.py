"""Performs the steps of a run on the `cuesta bench-worker` of another host."""

import ssl

from cuesta.bench.hosts.messages import Reply, Step, TakeSnapshot
from cuesta.simulator.hosts.connection import Service, WorkerAddress, WorkerConnection, fetch_snapshot

BENCH_SERVICE = Service[Step, Reply]("/bench", Step, Reply)


class RemoteHost(WorkerConnection[Step, Reply]):
    def __init__(self, name: str, port: int, tls_context: ssl.SSLContext) -> None:
        super().__init__(WorkerAddress(name, port, tls_context), BENCH_SERVICE)
        self.name = name

    async def run_step(self, step: Step) -> Reply:
        if isinstance(step, TakeSnapshot):
            return Reply(snapshot=await fetch_snapshot(self.address))
        return await super().run_step(step)
