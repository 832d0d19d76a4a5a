"""The faults of a run's I/O."""

import asyncio


class Network:
    """Each kind of fault has its own probability in a run, and is absent from some runs."""

    def __init__(self, stream):
        self.stream = stream
        self.is_healthy = False
        self._probabilities = {}

    def draw_fault(self, name):
        if name not in self._probabilities:
            self._probabilities[name] = self.stream.choice([0, 0, 0.03, 0.1, 0.3, 0.6])
        return not self.is_healthy and self.stream.random() < self._probabilities[name]

    def draw_delay_s(self, name):
        if self.draw_fault(f"slow {name}"):
            return self.stream.uniform(0, self.stream.choice([0.5, 4, 40]))
        return self.stream.uniform(0.001, 0.01)

    async def call(self, name, apply_request, timeout_s):
        """Return the result of `apply_request`, or raise OSError. It may still run after the timeout."""
        if self.draw_fault(f"refused {name}"):
            raise ConnectionRefusedError("connection refused")
        loop = asyncio.get_running_loop()
        response = loop.create_future()

        def handle_request():
            result = apply_request()
            loop.call_later(self.draw_delay_s(f"{name} response"), response.set_result, result)

        loop.call_later(self.draw_delay_s(f"{name} request"), handle_request)
        await asyncio.wait([response], timeout=timeout_s)
        if not response.done():
            raise TimeoutError("timed out")
        if self.draw_fault(f"reset {name}"):
            raise ConnectionResetError("connection reset")
        return response.result()
