"""Records a test case's commands with the reference collar's replies."""

from collections.abc import Iterable
from dataclasses import replace
from math import cos, sin, tau
from random import Random

from cuesta.conformance.shell import CollarShell
from cuesta.protocol.capabilities import NO_CAPABILITIES, Capabilities
from cuesta.protocol.fence import Assignment, Fence, Point, Ring, add_points
from cuesta.protocol.fragment import NO_HINT, PollHint, TransferPlan, plan_move_list, plan_transfer
from cuesta.protocol.move_list import MoveList
from cuesta.protocol.v3.collar import REFERENCE_FIRMWARE_VERSION
from cuesta.protocol.v3.commands import Command, build_command_payload
from cuesta.protocol.v3.report import FirmwareVersion
from cuesta.protocol.v3.signatures import SigningKey

CENTER = (-450_000, 4_020_000)
_START_TIME = 1_800_000_000


class Script:
    def __init__(
        self,
        capabilities: Capabilities | None,
        random: Random,
        firmware_version: FirmwareVersion = REFERENCE_FIRMWARE_VERSION,
    ) -> None:
        self.is_protocol_2 = capabilities is not None
        self.capabilities = capabilities or NO_CAPABILITIES
        self.random = random
        self.exchanges: list[tuple[str, str]] = []
        self.dev_eui = random.randbytes(8).hex()
        self.key = random.randbytes(16)
        self.now = _START_TIME
        self.has_valid_time = True
        self.version = 0
        self.command_counter = 0
        self.signing_key = SigningKey(self.key * 2)
        self._timer_s = 0
        self._shell = CollarShell(capabilities, firmware_version)
        self.restart(f"reset {self.dev_eui} {self.key.hex()}")
        if self.capabilities.is_protocol_3:
            self.run_command(f"provision {self.signing_key.public_key.hex()}")

    @property
    def library(self) -> tuple[Fence, ...]:
        return self._shell.collar.flash.library

    def run_command(self, line: str) -> None:
        self.exchanges.append((line, self._shell.execute_command(line)))

    def restart(self, command: str = "reboot") -> None:
        self.run_command(command)
        self.advance_time(0)

    def advance_time(self, duration_s: int) -> None:
        self._timer_s += duration_s
        self.now += duration_s
        self.run_command(f"time {self._timer_s} {self.now if self.has_valid_time else '-'}")

    def check_state(self, position: Point | None = CENTER, max_bytes: int = 51) -> None:
        self.run_command("fence")
        self.run_command("interval")
        self.run_command(f"report {max_bytes} {self.random.randint(0, 100)} {_format_position(position)}")
        if self.is_protocol_2:
            self.run_command("power")

    def check_reports(self, count: int, position: Point | None = CENTER, max_bytes: int = 51) -> None:
        for _ in range(count):
            self.advance_time(288)  # Five of these are exactly the interval of full reports.
            self.check_state(position, max_bytes)

    def check_fixes(self, positions: Iterable[Point | None], interval_s: int = 0) -> None:
        for position in positions:
            if interval_s:
                self.advance_time(interval_s)
            self.run_command(f"fix {_format_position(position)}")

    def create_move(
        self, fence: Fence, delay_s: int | None = None, previous: Fence | None = None
    ) -> Assignment:
        self.version += 1
        activate_at = None if delay_s is None else self.now + delay_s
        fingerprint = previous.fingerprint if previous else None
        return Assignment(self.version, fence, activate_at, previous_fingerprint=fingerprint)

    def create_set_move(
        self, fence: Fence, predecessors: Iterable[Fence], is_correction: bool, delay_s: int | None = None
    ) -> Assignment:
        fingerprints = tuple(predecessor.fingerprint for predecessor in predecessors)
        move = self.create_move(fence, delay_s)
        return replace(move, predecessor_set=fingerprints, is_correction=is_correction)

    def plan_fence(self) -> TransferPlan:
        """Plan a new version with a fence of several fragments."""
        return plan_transfer(self.create_move(self.draw_fence()))

    def list_payloads(self, plan: TransferPlan, hint: PollHint = NO_HINT) -> list[bytes]:
        indices = range(plan.transfer.fragment_count)
        return [plan.build_payload(self.key, self.dev_eui, index, hint) for index in indices]

    def send_payloads(self, payloads: Iterable[bytes], max_bytes: int = 51) -> None:
        """The report after each payload has no fix, so that it does not make the animal enter a fence."""
        for payload in payloads:
            self.run_command(f"downlink {payload.hex() or '-'}")
            self.check_state(None, max_bytes)

    def build_command(self, command: Command) -> bytes:
        """Return the downlink with `command` and a new counter."""
        self.command_counter += self.random.randint(1, 1000)
        return build_command_payload(self.key, self.dev_eui, self.command_counter, command)

    def send_command(self, command: Command, max_bytes: int = 51) -> None:
        self.send_payloads([self.build_command(command)], max_bytes)

    def send_plan(self, plan: TransferPlan) -> None:
        self.send_payloads(self.list_payloads(plan))

    def send_fence(self, fence: Fence, delay_s: int | None = None, base: Fence | None = None) -> None:
        self.send_plan(plan_transfer(self.create_move(fence, delay_s), held_fences=(base,) if base else ()))

    def send_moves(
        self, *moves: Assignment, is_first_due: bool = False, preceding: Fence | None = None
    ) -> None:
        """Send the longest prefix of `moves` that one transfer holds."""
        plan = plan_move_list(
            MoveList(moves, is_first_due),
            held_fences=self.library,
            preceding_fingerprint=preceding.fingerprint if preceding else None,
            max_payload_bytes=self.capabilities.max_downlink_bytes,
        )
        self.send_plan(plan)

    def draw_fence(self, corner_count: int = 32, radius: int = 400, center: Point = CENTER) -> Fence:
        """Draw a concave ring around `center`, with a mean `radius` in grid units."""
        angles = [tau * (index + self.random.random() / 2) / corner_count for index in range(corner_count)]
        radii = [radius * self.random.uniform(0.6, 1.4) for _ in angles]
        offsets = (
            (round(r * cos(angle)), round(r * sin(angle))) for r, angle in zip(radii, angles, strict=True)
        )
        return Fence((tuple(add_points(center, offset) for offset in offsets),))


def create_rectangle(west: int, south: int, east: int, north: int, origin: Point = CENTER) -> Ring:
    offsets = (west, south), (east, south), (east, north), (west, north)
    return tuple(add_points(origin, offset) for offset in offsets)


def cut_fence(fence: Fence, corner_index: int) -> Fence:
    """Move one corner of the outer ring."""
    ring = list(fence.rings[0])
    ring[corner_index] = add_points(ring[corner_index], (30, -17))
    return Fence((tuple(ring), *fence.rings[1:]))


def _format_position(position: Point | None) -> str:
    return f"{position[0]} {position[1]}" if position else "-"
