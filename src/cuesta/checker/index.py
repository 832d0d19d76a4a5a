"""Groups a stream of events by ranch, edit and collar.

Webhook responses are nearly all of a history. Only the first success of each acknowledgement is kept, so
memory grows with the assignments and status reads, not with the length of the run.
"""

from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from math import inf

from msgspec.structs import replace

from cuesta.checker import events
from cuesta.checker.containment.reports import ReportLog
from cuesta.checker.events import Event, Geometry, HistoryError
from cuesta.checker.polygons import compute_fingerprint


@dataclass(slots=True, eq=False)
class EditHistory:
    request: events.EditRequest
    responses: list[events.EditResponse] = field(default_factory=list)
    # The first response that returned an id and a version.
    success: events.EditResponse | None = None

    @property
    def saved(self) -> events.SavedEdit | None:
        return self.success.edit if self.success else None

    @property
    def is_scheduled(self) -> bool:
        return self.request.activate_at_s is not None


@dataclass(slots=True)
class CollarHistory:
    dev_eui: str
    edits: list[EditHistory]  # These edits targeted the collar, or it inherited them from its herd.
    # The backend may assign this many versions without an edit. It does so after a registration or a storage
    # loss, for the due fence and each move of a collar with a wrong clock, to keep a scheduled move behind a
    # later edit, and for each operation.
    reassignment_limit: int = 0
    herd_id: str = ""  # The collar was registered in this herd.
    is_excluded: bool = False
    is_stolen: bool = False
    has_wrong_clock: bool = False
    registered_at: float = 0.0
    registration_confirmed_at: float = inf
    retired_at: float = inf
    first_report_at: float = inf  # The backend first accepted a report of the collar at this time.
    fence_changes: list[events.Enforcement | events.StorageLoss] = field(default_factory=list)
    acknowledgements: list[events.Acknowledgement] = field(default_factory=list)
    # The key is the confirmed version.
    ingestions: dict[int, events.WebhookResponse] = field(default_factory=dict)
    reads: list[events.StatusRead] = field(default_factory=list)
    # Each state is paired with the enforcement that was in force, which is None before the first enforcement
    # and after a storage loss.
    animal_states: list[tuple[events.Enforcement | None, events.AnimalState]] = field(default_factory=list)
    reports: ReportLog = field(default_factory=ReportLog)
    welfare_reports: list[events.WelfareReport] = field(default_factory=list)
    position_reports: list[events.PositionReport] = field(default_factory=list)
    track: events.TrackListing | None = None

    def add_animal_event(self, event: events.AnimalState | events.ContainmentReport) -> None:
        if isinstance(event, events.AnimalState):
            latest = self.fence_changes[-1] if self.fence_changes else None
            self.animal_states.append((latest if isinstance(latest, events.Enforcement) else None, event))
        elif event.is_accepted:
            self.first_report_at = min(self.first_report_at, event.time)
            self.reports.record_acceptance(event.run_number, event.containment, event.escape_count)
        else:
            self.reports.record_attempt(event.run_number, event.containment, event.escape_count)

    def list_enforcements(self) -> list[events.Enforcement]:
        return [change for change in self.fence_changes if isinstance(change, events.Enforcement)]

    def count_scheduled_edits(self) -> int:
        return sum(edit.is_scheduled for edit in self.edits)

    def add_record_event(
        self, event: events.WelfareReport | events.PositionReport | events.TrackListing
    ) -> None:
        match event:
            case events.WelfareReport():
                self.welfare_reports.append(event)
            case events.PositionReport():
                self.position_reports.append(event)
            case events.TrackListing():
                self.track = event

    def allow_reassignment(self) -> None:
        """Allow a new version for the current fence and for each scheduled one."""
        if self.edits:
            self.reassignment_limit += 1 + self.count_scheduled_edits()


class RanchHistory:
    def __init__(self, creation: events.RanchCreation) -> None:
        self.creation = creation
        self.edits: dict[str, EditHistory] = {}
        self.collars: dict[str, CollarHistory] = {}
        self.area_selections: list[events.AreaSelection] = []
        self.replays: list[events.Replay] = []
        self.radio_logs: list[events.RadioLog] = []
        self.gateway_logs: list[events.GatewayLog] = []
        self.operations_start: events.OperationsStart | None = None
        self.operation_log: list[events.OperationResponse | events.HazardResponse | events.HerdRead] = []
        self.registration_responses: list[events.RegistrationResponse] = []
        self.animal_listing: events.AnimalListing | None = None
        self.welfare_listing: events.WelfareListing | None = None
        self.saved_operations: dict[str, events.OperationResponse] = {}  # The key is the change id.
        self.listed_change_ids: list[str] = []
        self._listing: events.EditListing | None = None
        self._herd_edits: defaultdict[str, list[EditHistory]] = defaultdict(list)
        # This maps each version to the geometry that its first collar enforced.
        self.geometries: dict[int, Geometry] = {}
        self._fingerprints: dict[int, tuple[bytes, ...]] = {}
        self._time = creation.time

    @property
    def listing(self) -> events.EditListing:
        if self._listing is None:
            raise HistoryError(
                f"ranch {self.creation.ranch_id} has no EditListing: its edits were not read back"
            )
        return self._listing

    def get_fingerprint(self, geometry: Geometry) -> tuple[bytes, ...]:
        """Return the cached fingerprint of a geometry that this history holds."""
        if id(geometry) not in self._fingerprints:
            self._fingerprints[id(geometry)] = compute_fingerprint(geometry)
        return self._fingerprints[id(geometry)]

    def add_event(self, event: Event) -> None:
        if event.time < self._time:
            raise HistoryError(
                f"ranch {event.ranch_id} has an event at {event.time} after one at {self._time}"
            )
        self._time = event.time
        match event:
            case events.WebhookResponse():
                if event.confirmed_version and event.status is not None and 200 <= event.status < 300:
                    self._get_collar(event.dev_eui).ingestions.setdefault(event.confirmed_version, event)
            case events.RanchCreation():
                raise HistoryError(f"ranch {event.ranch_id} has a second RanchCreation")
            case events.Registration():
                self._add_collars(event)
            case events.EditRequest():
                self._add_edit_request(event)
            case events.EditResponse():
                self._add_edit_response(event)
            case events.EditListing():
                self._listing = event
            case (
                events.OperationsStart()
                | events.OperationResponse()
                | events.HazardResponse()
                | events.AnimalListing()
                | events.WelfareListing()
                | events.Replay()
                | events.GatewayLog()
                | events.HerdRead()
                | events.ChangeListing()
                | events.AreaSelection()
            ):
                self._add_ranch_event(event)
            case events.WelfareReport() | events.PositionReport() | events.TrackListing():
                self._get_collar(event.dev_eui).add_record_event(event)
            case _:
                self._add_collar_event(self._get_collar(event.dev_eui), event)

    def _add_ranch_event(self, event: Event) -> None:
        match event:
            case events.OperationsStart():
                self.operations_start = event
            case events.AreaSelection():
                self.area_selections.append(event)
            case events.ChangeListing():
                self.listed_change_ids = event.change_ids
            case events.AnimalListing():
                self.animal_listing = event
            case events.Replay():
                self.replays.append(event)
            case events.GatewayLog():
                self.gateway_logs.append(event)
            case events.WelfareListing():
                self.welfare_listing = event
            case events.OperationResponse() | events.HazardResponse() | events.HerdRead():
                self.operation_log.append(event)
        if isinstance(event, events.OperationResponse) and event.change_id:
            self.saved_operations[event.change_id] = event
            for collar in self.collars.values():
                collar.reassignment_limit += 1

    def _add_collar_event(self, collar: CollarHistory, event: Event) -> None:
        match event:
            case events.StatusRead():
                collar.reads.append(event)
            case events.AnimalState() | events.ContainmentReport():
                collar.add_animal_event(event)
            case events.Acknowledgement():
                collar.acknowledgements.append(event)
            case events.Enforcement():
                # The collars of a herd share one copy of the geometry.
                shared = self.geometries.setdefault(event.version, event.geometry)
                collar.fence_changes.append(
                    replace(event, geometry=shared) if shared == event.geometry else event
                )
            case events.StorageLoss():
                collar.fence_changes.append(event)
                collar.allow_reassignment()
            case events.WrongClock() if not collar.has_wrong_clock:
                collar.has_wrong_clock = True
                collar.allow_reassignment()
            case events.Theft():
                collar.is_stolen = True
            case events.Exclusion():
                collar.is_excluded = True
            case events.RegistrationResponse():
                collar.registration_confirmed_at = event.time
                self.registration_responses.append(event)
            case events.Retirement():
                collar.retired_at = event.time
            case events.RadioLog():
                self.radio_logs.append(event)

    def _add_collars(self, registration: events.Registration) -> None:
        for dev_eui in registration.dev_euis:
            collar = self.collars.setdefault(dev_eui, CollarHistory(dev_eui, []))
            collar.herd_id = registration.herd_id
            collar.registered_at = registration.time
            collar.edits += self._herd_edits[registration.herd_id]
            collar.allow_reassignment()

    def _add_edit_request(self, request: events.EditRequest) -> None:
        if request.idempotency_key in self.edits:
            raise HistoryError(f"idempotency_key {request.idempotency_key} has a second EditRequest")
        edit = self.edits[request.idempotency_key] = EditHistory(request)
        for herd_id in (
            [request.herd_id] if request.herd_id else request.released_herd_ids or self._herd_edits
        ):
            self._herd_edits[herd_id].append(edit)
        for collar in map(self._get_collar, request.dev_euis):
            collar.reassignment_limit += collar.count_scheduled_edits()
            collar.reassignment_limit += collar.has_wrong_clock and edit.is_scheduled
            collar.edits.append(edit)

    def _add_edit_response(self, response: events.EditResponse) -> None:
        edit = self.edits.get(response.idempotency_key)
        if edit is None:
            raise HistoryError(
                f"idempotency_key {response.idempotency_key} has a response but no EditRequest"
            )
        edit.responses.append(response)
        if response.edit is not None and edit.success is None:
            edit.success = response

    def _get_collar(self, dev_eui: str) -> CollarHistory:
        if dev_eui not in self.collars:
            raise HistoryError(f"collar {dev_eui} has no Registration in ranch {self.creation.ranch_id}")
        return self.collars[dev_eui]


def index_events(history: Iterable[Event]) -> list[RanchHistory]:
    ranches: dict[str, RanchHistory] = {}
    for event in history:
        if ranch := ranches.get(event.ranch_id):
            ranch.add_event(event)
        elif isinstance(event, events.RanchCreation):
            ranches[event.ranch_id] = RanchHistory(event)
        else:
            raise HistoryError(f"ranch {event.ranch_id} has an event before its RanchCreation")
    if not ranches:
        raise HistoryError("the history has no events")
    return list(ranches.values())
