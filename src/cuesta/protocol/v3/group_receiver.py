"""Collects unverified group frames, and limits the reports that they cause. All state is in RAM."""

from itertools import count, takewhile

from cuesta.protocol.bits import DecodeError
from cuesta.protocol.fragment import NO_HINT
from cuesta.protocol.v3.erasure_code import join_fragments
from cuesta.protocol.v3.group_frames import GroupFrame
from cuesta.protocol.v3.group_messages import GroupMessage, decode_message
from cuesta.protocol.v3.report import GroupProgress

GROUP_TIMEOUT_S = 1800
MAX_CREDIT = 24
FAILURE_REPORT_COUNT = 2
DISPERSED_REPORT_COUNT = 8


class GroupReceiver:
    def __init__(self) -> None:
        self.has_heard_group = False
        self.hint = NO_HINT
        self._remaining_repetitions = 0  # So many reports still repeat the receipts.
        self._credit = MAX_CREDIT
        self._frames: dict[int, GroupFrame] = {}  # The group transfer, by fragment index.
        self._transfer_deadline = 0.0
        self._message_id = 0  # The id of the group transfer, or of the message that has just ended it.
        self._remaining_failure_reports = 0
        self._remaining_dispersed_reports = 0
        self._finished_id: int | None = None
        self._finished_deadline = 0.0

    @property
    def has_partial_transfer(self) -> bool:
        return bool(self._frames)

    @property
    def is_hurrying(self) -> bool:
        has_reason = self._frames or self._remaining_failure_reports or self._remaining_repetitions
        return bool(has_reason and self._credit)

    @property
    def is_repeating_receipt(self) -> bool:
        """Without the credit, forged prompts could replace every small report with an untagged receipt."""
        return bool(self._remaining_repetitions and self._credit)

    @property
    def is_dispersed(self) -> bool:
        """Frames seem forged, so idle reports use a round of their own, in which unicast has a slot."""
        return self._remaining_dispersed_reports > 0

    @property
    def progress(self) -> GroupProgress | None:
        if self._frames:
            missing_count = next(iter(self._frames.values())).fragment_count - len(self._frames)
            return GroupProgress(self._message_id, missing_count, self.decode_held_message() is not None)
        return GroupProgress(self._message_id, 0, False) if self._remaining_failure_reports else None

    def forget_group(self) -> None:
        self.has_heard_group = False
        self.end_dispersal()
        self._frames, self._remaining_failure_reports, self._finished_id = {}, 0, None

    def advance_time(self, now: float) -> None:
        if self._frames and now >= self._transfer_deadline:
            self._frames = {}
        if now >= self._finished_deadline:
            self._finished_id = None

    def take_frame(self, frame: GroupFrame, now: float) -> bool:
        """Return whether `frame`, which is not addressed to other members only, has changed anything."""
        if frame.message_id == self._finished_id:
            if frame.addressed_bitmap:
                self.hint = frame.hint
                self.repeat_receipt()
            return frame.addressed_bitmap > 0
        if not frame.data:
            return False
        held = next(iter(self._frames.values()), None)
        if held is None or _identify_transfer(held) != _identify_transfer(frame):
            self._frames, self._message_id, self._remaining_failure_reports = {}, frame.message_id, 0
        if frame.fragment_index in self._frames:
            return False
        self._frames[frame.fragment_index] = frame
        self.hint = frame.hint
        self._transfer_deadline = now + GROUP_TIMEOUT_S
        if not self._credit:
            self._remaining_dispersed_reports = DISPERSED_REPORT_COUNT
        return True

    def pop_complete_message(self) -> bytes | None:
        """End the group transfer if it has enough fragments. Call `finish` or `fail` afterwards."""
        frames = self._frames
        if not frames or len(frames) < next(iter(frames.values())).fragment_count:
            return None
        self._frames = {}
        return join_fragments({index: frame.data for index, frame in frames.items()})

    def decode_held_message(self) -> GroupMessage | None:
        """Return the partial message, if its leading fragments have the whole body."""
        indices = takewhile(self._frames.__contains__, count())
        try:
            return decode_message(b"".join(self._frames[index].data for index in indices))
        except DecodeError:
            return None

    def finish(self, now: float) -> None:
        self._finished_id, self._finished_deadline = self._message_id, now + GROUP_TIMEOUT_S

    def abandon_transfer(self, now: float) -> None:
        """Stop collecting the message of the group transfer, because unicast has delivered a body."""
        if self._frames:
            self._frames = {}
            self.finish(now)

    def fail(self) -> None:
        self._remaining_failure_reports = FAILURE_REPORT_COUNT
        self._remaining_dispersed_reports = DISPERSED_REPORT_COUNT

    def end_dispersal(self) -> None:
        self._remaining_dispersed_reports = 0

    def repeat_receipt(self) -> None:
        self._remaining_repetitions = self.hint.acknowledgement_count

    def count_report(self) -> None:
        self._credit = self._credit - 1 if self.is_hurrying else min(self._credit + 1, MAX_CREDIT)
        self._remaining_failure_reports = max(0, self._remaining_failure_reports - 1)
        self._remaining_dispersed_reports = max(0, self._remaining_dispersed_reports - 1)
        self._remaining_repetitions = max(0, self._remaining_repetitions - 1)


def _identify_transfer(frame: GroupFrame) -> tuple[int, int, int]:
    return frame.message_id, frame.fragment_count, len(frame.data)
