"""The API's operations on one ranch. A ``list_`` method iterates over all pages."""

import asyncio
from collections.abc import AsyncIterator
from dataclasses import replace
from datetime import date, datetime

from cuesta.client.destinations import DestinationClient
from cuesta.client.inventory import InventoryClient
from cuesta.client.land import LandClient, encode_period
from cuesta.client.operations import PlanOperations
from cuesta.client.people import PeopleClient
from cuesta.client.welfare import WelfareClient
from cuesta.schema.base import MAX_PAGE_SIZE, Page
from cuesta.schema.change_feed import CollarChanges
from cuesta.schema.changes import ChangeSet
from cuesta.schema.collars import (
    Collar,
    CollarKey,
)
from cuesta.schema.delivery_trace import DeliveryTrace
from cuesta.schema.edits import (
    CollarProgress,
    Edit,
    EditPreview,
    EditRequest,
    TransitMovePreview,
    TransitMoveRequest,
)
from cuesta.schema.features import (
    COLLECTION_PATHS,
    ExportFormat,
    Feature,
    FeatureKind,
)
from cuesta.schema.gateways import GatewayLoad
from cuesta.schema.herds import CollarPlan, Herd, Plan, Release
from cuesta.schema.imports import CollarImportOptions, CollarImportResult, ImportResult, MapImportOptions
from cuesta.schema.people import CreatedToken, Invitation, RanchRole, Token, TokenRequest
from cuesta.schema.proof import ProofSubject
from cuesta.schema.ranches import (
    Event,
    Ranch,
    RanchDetail,
    RanchRequest,
)
from cuesta.schema.strips import Strip, StripRequest, Strips
from cuesta.schema.tracks import Track

POLL_INTERVAL_S = 1.0


class RanchClient(PlanOperations):
    @property
    def notifications(self) -> DestinationClient:
        return DestinationClient(self._root / "destinations")

    @property
    def people(self) -> PeopleClient:
        return PeopleClient(self._root, self._root / "access-log")

    @property
    def welfare(self) -> WelfareClient:
        return WelfareClient(self._root)

    @property
    def inventory(self) -> InventoryClient:
        return InventoryClient(self._root, self._root / "inventory")

    @property
    def land(self) -> LandClient:
        return LandClient(self._root)

    def select_dry_run(self) -> PlanOperations:
        """Return the operations on plans as dry runs, which save nothing."""
        return PlanOperations(replace(self._root, write_query={"dry_run": True}))

    def expect_changes(self, digest: str | None) -> PlanOperations:
        """Return the operations on plans, refused unless their change set has the ``digest`` of a dry run."""
        return PlanOperations(replace(self._root, write_query={"expected_changes": digest}))

    async def put_ranch(self, request: RanchRequest) -> Ranch:
        return await self._root.write("PUT", request, Ranch)

    async def get_ranch(self) -> RanchDetail:
        return await self._root.get(RanchDetail)

    def list_gateways(self) -> AsyncIterator[GatewayLoad]:
        return (self._root / "gateways").iterate(Page[GatewayLoad])

    def list_events(self, after: int = 0) -> AsyncIterator[Event]:
        return (self._root / "events").iterate(Page[Event], after=after, limit=MAX_PAGE_SIZE)

    # The following methods manage tokens.

    async def create_token(
        self, name: str, role: RanchRole = "farmer", expires_at: datetime | None = None
    ) -> CreatedToken:
        request = TokenRequest(name=name, role=role, expires_at=expires_at)
        return await self.people.create_token(request)

    async def create_invitation(
        self, name: str, role: RanchRole = "farmer", expires_at: datetime | None = None
    ) -> Invitation:
        request = TokenRequest(name=name, role=role, expires_at=expires_at)
        return await self.people.create_invitation(request)

    def list_tokens(self) -> AsyncIterator[Token]:
        return (self._root / "tokens").iterate(Page[Token])

    async def revoke_token(self, token_id: str) -> None:
        await self.people.revoke_token(token_id)

    # The following methods manage collars and herds.

    async def import_collars(self, content: bytes, **options: object) -> CollarImportResult:
        """Preview or save a collar list. ``options`` are the fields of CollarImportOptions."""
        query = CollarImportOptions.model_validate(options).model_dump(exclude_defaults=True)
        return await (self._root / "imports" / "collars").upload(content, CollarImportResult, **query)

    async def get_collar(self, dev_eui: str) -> Collar:
        return await self._locate_collar(dev_eui).get(Collar)

    async def get_delivery_trace(self, dev_eui: str) -> DeliveryTrace:
        return await (self._locate_collar(dev_eui) / "trace").get(DeliveryTrace)

    async def get_track(self, name: str, start: date | None = None, end: date | None = None) -> Track:
        return await (self._locate_collar(name) / "positions").get(Track, **encode_period(start, end))

    async def get_collar_changes(self, cursor: str | None = None, limit: int | None = None) -> CollarChanges:
        return await (self._root / "collar-changes").get(CollarChanges, cursor=cursor, limit=limit)

    def list_collars(
        self,
        *,
        herd_id: str | None = None,
        search: str | None = None,
        unconfirmed: bool = False,
        unreachable: bool = False,
        include_retired: bool = False,
        stolen: bool = False,
    ) -> AsyncIterator[Collar]:
        return (self._root / "collars").iterate(
            Page[Collar],
            herd_id=herd_id,
            search=search,
            unconfirmed=unconfirmed,
            unreachable=unreachable,
            include_retired=include_retired,
            stolen=stolen,
            limit=MAX_PAGE_SIZE,
        )

    async def rotate_collar_key(self, dev_eui: str) -> Collar:
        return await (self._root / "collars" / dev_eui / "rotate-key").write("POST", None, Collar)

    def list_collar_keys(self) -> AsyncIterator[CollarKey]:
        return (self._root / "collar-keys").iterate(Page[CollarKey], limit=MAX_PAGE_SIZE)

    async def export_status(self, *, stolen: bool = False) -> bytes:
        return await (self._root / "exports" / "status.csv").download(stolen=stolen or None)

    async def get_herd(self, herd_id: str) -> Herd:
        return await (self._root / "herds" / herd_id).get(Herd)

    def list_herds(self, *, move_limit: int | None = None) -> AsyncIterator[Herd]:
        return (self._root / "herds").iterate(Page[Herd], move_limit=move_limit)

    async def get_plan(self, herd_id: str) -> Plan:
        return await (self._root / "herds" / herd_id / "plan").get(Plan)

    async def get_collar_plan(self, dev_eui: str) -> CollarPlan:
        return await (self._locate_collar(dev_eui) / "plan").get(CollarPlan)

    async def get_release(self) -> Release:
        return await (self._root / "release").get(Release)

    def list_changes(self, *, herd_id: str | None = None) -> AsyncIterator[ChangeSet]:
        """Iterate over the saved operations, newest first."""
        return (self._root / "changes").iterate(Page[ChangeSet], herd_id=herd_id)

    # The following methods manage edits.

    async def preview_edit(self, request: EditRequest) -> EditPreview:
        return await (self._root / "edits" / "dry-run").write("POST", request, EditPreview)

    async def preview_transit_move(self, request: TransitMoveRequest) -> TransitMovePreview:
        return await (self._root / "transit-moves" / "dry-run").write("POST", request, TransitMovePreview)

    async def get_edit(self, edit_id: str) -> Edit:
        return await (self._root / "edits" / edit_id).get(Edit)

    async def watch_edit(self, edit_id: str) -> AsyncIterator[Edit]:
        """Yield the edit every POLL_INTERVAL_S. In the last item, no collar is pending."""
        while (edit := await self.get_edit(edit_id)).progress.pending:
            yield edit
            await asyncio.sleep(POLL_INTERVAL_S)
        yield edit

    async def export_proof(self, subject: ProofSubject, *, stimuli: bool = False) -> bytes:
        """Return the signed JSON document, which ``cuesta.proof.verification`` checks."""
        return await (self._root / "proof").download(stimuli=stimuli or None, **subject.model_dump())

    def list_edits(self, *, herd_id: str | None = None) -> AsyncIterator[Edit]:
        """Iterate over the edit history, newest first."""
        return (self._root / "edits").iterate(Page[Edit], herd_id=herd_id)

    def list_edit_collars(self, edit_id: str) -> AsyncIterator[CollarProgress]:
        return (self._root / "edits" / edit_id / "collars").iterate(Page[CollarProgress], limit=MAX_PAGE_SIZE)

    # The following methods manage paddocks, hazards and water points.

    async def cut_strips(self, paddock_id: str, request: StripRequest) -> list[Strip]:
        return (await (self._root / "paddocks" / paddock_id / "strips").write("POST", request, Strips)).strips

    def list_features(self, kind: FeatureKind) -> AsyncIterator[Feature]:
        return (self._root / COLLECTION_PATHS[kind]).iterate(Page[Feature], limit=MAX_PAGE_SIZE)

    async def import_paddocks(self, filename: str, content: bytes, **options: object) -> ImportResult:
        """Preview or save a map. ``options`` are the fields of MapImportOptions."""
        query = MapImportOptions.model_validate({"filename": filename, **options})
        resource = self._root / "imports" / "paddocks"
        return await resource.upload(content, ImportResult, **query.model_dump(exclude_defaults=True))

    async def export_features(self, kind: FeatureKind | None, file_format: ExportFormat) -> bytes:
        """Return the features of one kind, or for None the whole map."""
        collection = COLLECTION_PATHS[kind] if kind else "map"
        return await (self._root / "exports" / f"{collection}.{file_format}").download()

    async def export_paddocks(self, file_format: ExportFormat) -> bytes:
        return await self.export_features("paddock", file_format)
