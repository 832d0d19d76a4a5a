"""The capacity that one downlink holds. Only the downlink's state machine reserves and releases it."""

from collections.abc import Sequence
from typing import ClassVar

from msgspec import Struct

from cuesta.domain.airtime import FRAME_CHARGE_DURATION_S
from cuesta.lorawan.events import Uplink
from cuesta.reconciler.airtime.gateways import Gateway
from cuesta.reconciler.airtime.ledger import AirtimeAccount
from cuesta.reconciler.airtime.transmit_schedule import Frame
from cuesta.reconciler.links.windows import Window


class Transmission(Struct, gc=False):
    is_multicast: ClassVar[bool] = False
    gateway: Gateway
    window: Window
    start: float  # The RX1 delay is subtracted, so that a frame in RX1 has the time of its uplink.
    airtime_s: float

    @property
    def frame(self) -> Frame:
        window = self.window
        channel = window.frequency_hz, window.data_rate.spreading_factor
        return Frame(self.start, self.airtime_s, window.sub_band.min_frequency_hz, channel, self.is_multicast)


def charge_capacity(transmissions: Sequence[Transmission]) -> None:
    """Charge one frame, which was one of `transmissions`. Only the first, the likeliest, takes a slot."""
    for index, each in enumerate(transmissions):
        each.gateway.get_account(each.window.sub_band).charge_frames(each.start, each.airtime_s)
        if index == 0:
            each.gateway.schedule.add_frame(each.frame)


class Reservation(Struct, gc=False):
    # Each transmission takes a slot of its gateway.
    transmissions: Sequence[Transmission]
    # The most airtime that the downlink can take from each account.
    airtimes_s: dict[AirtimeAccount, float]
    charged_until: float
    candidates: Sequence[Gateway] = ()  # The server chooses among these gateways. A group frame has none.
    is_delayed: bool = False  # The write is delayed to select RX2.
    covers_later_uplinks: bool = False
    uplink: Uplink | None = None  # The downlink should answer this uplink.
    is_emergency: bool = False  # The downlink is for an emergency release.
    is_paid: bool = False
    is_released: bool = False

    @property
    def is_charged(self) -> bool:
        return self.is_paid and not self.is_released

    def reserve_capacity(self, now: float) -> None:
        """Take the slots, and pay the airtime if the leases suffice. Without slots, pay only when due."""
        if self.transmissions:
            self.pay_airtime(now)
        for transmission in self.transmissions:
            transmission.gateway.schedule.add_frame(transmission.frame)

    def fits_accounts(self, now: float) -> bool:
        return all(
            account.has_room(airtime_s, now, self.is_emergency)
            for account, airtime_s in self.airtimes_s.items()
        )

    def limit_airtimes(self, limits_s: dict[AirtimeAccount, float]) -> None:
        """Revert what is charged beyond `limits_s`."""
        if self.is_charged:
            self._add_charges(-1)
            self.airtimes_s = limits_s
            self._add_charges(1)

    def pay_airtime(self, now: float, reserve_fraction: float = 0.0) -> bool:
        """Charge all accounts or none, and return whether the downlink may be written.

        An account whose lease is too small pays from this node's `reserve_fraction` of its allowance.
        """
        if self.is_paid or self.is_released:
            return not self.is_released
        for account, airtime_s in self.airtimes_s.items():
            account.unpaid_airtime_s = airtime_s
        self.is_paid = all(
            account.can_pay(airtime_s, now, reserve_fraction, self.is_emergency)
            for account, airtime_s in self.airtimes_s.items()
        )
        if self.is_paid:
            for account, airtime_s in self.airtimes_s.items():
                account.pay_airtime(airtime_s, now, self.charged_until)
        return self.is_paid

    def release_capacity(self) -> None:
        """Free the slots. The next lease makes the airtime usable again."""
        if self.is_released:
            return
        self.is_released = True
        for transmission in self.transmissions:
            transmission.gateway.schedule.remove_frame(transmission.frame)
        if self.is_paid:
            self._add_charges(-1)

    def _add_charges(self, sign: int) -> None:
        for account, airtime_s in self.airtimes_s.items():
            account.own.add_charge(self.charged_until, sign * airtime_s)


def build_reservation(transmissions: Sequence[Transmission]) -> Reservation:
    airtimes_s = {
        transmission.gateway.get_account(transmission.window.sub_band): transmission.airtime_s
        for transmission in transmissions
    }
    return Reservation(transmissions, airtimes_s, transmissions[0].start + FRAME_CHARGE_DURATION_S)
