"""The clock of a production node."""

import time


class SystemClock:
    def get_time(self, ranch_id: str) -> float:
        return time.time()
