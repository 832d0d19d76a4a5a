"""The generator of `cuesta bench`, with changes of the network server's behaviour during a run."""

from dataclasses import replace

from cuesta.bench.generator import Generator


class DisturbedGenerator(Generator):
    """Its rates count uplinks, whatever their number of copies."""

    _is_deduplicated = True

    async def set_deduplication(self, is_deduplicated):
        """This takes effect with the next phase."""
        self._is_deduplicated = is_deduplicated

    async def _run_phase(self, rate, scheduled_at, end_time):
        self._traffic = self._server._traffic = replace(self._traffic, is_deduplicated=self._is_deduplicated)
        await super()._run_phase(rate * self._traffic.copy_count, scheduled_at, end_time)
