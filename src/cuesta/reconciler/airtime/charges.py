"""Sums of airtime that expire."""

from collections.abc import Iterable
from math import ceil, inf

from cuesta.domain.airtime import Charge, sum_charges

_EXPIRY_STEP_S = 20.0  # Rounding expiry times up to a multiple of this bounds the size of an account.


class Charges:
    __slots__ = ("_airtimes_s", "_next_expiry", "_total_s")

    def __init__(self, charges: Iterable[Charge] = ()) -> None:
        self._airtimes_s: dict[float, float] = {}  # The key is the expiry time.
        self._next_expiry = inf
        self._total_s = 0.0
        for charge in charges:
            self.add_charge(*charge)

    def add_charge(self, expires_at: float, airtime_s: float) -> None:
        """A negative `airtime_s` reverts a charge with the same `expires_at`."""
        expires_at = ceil(expires_at / _EXPIRY_STEP_S) * _EXPIRY_STEP_S
        self._airtimes_s[expires_at] = self._airtimes_s.get(expires_at, 0.0) + airtime_s
        self._total_s += airtime_s
        if expires_at < self._next_expiry:
            self._next_expiry = expires_at

    def get_total_s(self, now: float) -> float:
        if now >= self._next_expiry:
            self._airtimes_s = dict(self.list_charges(now))
            self._total_s = sum(self._airtimes_s.values())
            self._next_expiry = min(self._airtimes_s, default=inf)
        return self._total_s

    def peek_total_s(self, now: float) -> float:
        """Unlike `get_total_s`, remove no expired charge, so that `now` may be from a wrong clock."""
        return self._total_s if now < self._next_expiry else sum_charges(self.list_charges(now), now)

    def list_charges(self, now: float) -> list[Charge]:
        return [charge for charge in self._airtimes_s.items() if charge[0] > now and charge[1] > 1e-9]
