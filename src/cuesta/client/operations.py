"""The operations that change a ranch's plans or map. Each has ``warnings``. A DevEUI may be an ear tag."""

from collections.abc import Iterable

from cuesta.client.resource import Resource
from cuesta.schema.changes import ChangeResult
from cuesta.schema.collars import (
    ChangedCollar,
    CollarRegistration,
    CollarReplacement,
    CollarTransfer,
    CollarUpdate,
    RegistrationRequest,
    RegistrationResult,
    TransferredCollar,
)
from cuesta.schema.edits import (
    EditRequest,
    RejoinRequest,
    Reversal,
    SavedEdit,
    ScheduledMovePolicy,
    TransitMove,
    TransitMoveRequest,
)
from cuesta.schema.features import COLLECTION_PATHS, FeatureKind, FeatureRequest, SavedFeature
from cuesta.schema.herds import HerdCreation, HerdJoin, HerdMerge, HerdRename, PlanRequest, SavedPlan
from cuesta.schema.warnings import AssessedResult


class PlanOperations:
    def __init__(self, root: Resource) -> None:
        self._root = root

    async def save_edit(self, request: EditRequest, *, idempotency_key: str | None = None) -> SavedEdit:
        """Save an edit exactly once. A random key is used unless ``idempotency_key`` is given."""
        return await (self._root / "edits").write("POST", request, SavedEdit, idempotency_key)

    async def save_transit_move(
        self, request: TransitMoveRequest, *, idempotency_key: str | None = None
    ) -> TransitMove:
        return await (self._root / "transit-moves").write("POST", request, TransitMove, idempotency_key)

    async def put_plan(
        self, herd_id: str, request: PlanRequest, *, idempotency_key: str | None = None
    ) -> SavedPlan:
        return await (self._root / "herds" / herd_id / "plan").write(
            "PUT", request, SavedPlan, idempotency_key
        )

    async def undo_edit(
        self,
        edit_id: str,
        *,
        scheduled_moves: ScheduledMovePolicy | None = None,
        idempotency_key: str | None = None,
    ) -> Reversal:
        """Revert the change that saved ``edit_id``."""
        resource = self._root / "edits" / edit_id / "undo"
        return await resource.write("POST", None, Reversal, idempotency_key, scheduled_moves=scheduled_moves)

    async def cancel_edit(self, edit_id: str, *, idempotency_key: str | None = None) -> Reversal:
        """Save a new edit that cancels the scheduled move ``edit_id``."""
        resource = self._root / "edits" / edit_id / "cancel"
        return await resource.write("POST", None, Reversal, idempotency_key)

    async def undo_change(self, change_id: str, *, idempotency_key: str | None = None) -> Reversal:
        return await (self._root / "changes" / change_id / "undo").write(
            "POST", None, Reversal, idempotency_key
        )

    async def undo_herd_change(self, herd_id: str, *, idempotency_key: str | None = None) -> Reversal:
        """Revert, for this herd alone, its latest change that has not been undone."""
        return await (self._root / "herds" / herd_id / "undo").write("POST", None, Reversal, idempotency_key)

    async def rejoin_herds(self, dev_euis: Iterable[str], *, idempotency_key: str | None = None) -> Reversal:
        return await (self._root / "rejoin").write(
            "POST", RejoinRequest(dev_euis=list(dev_euis)), Reversal, idempotency_key
        )

    async def release_ranch(self, *, idempotency_key: str | None = None) -> SavedEdit:
        return await (self._root / "release").write("POST", None, SavedEdit, idempotency_key=idempotency_key)

    async def undo_release(self, *, idempotency_key: str | None = None) -> Reversal:
        return await (self._root / "release" / "undo").write("POST", None, Reversal, idempotency_key)

    async def create_herd(self, request: HerdCreation, *, idempotency_key: str | None = None) -> ChangeResult:
        return await (self._root / "herds").write("POST", request, ChangeResult, idempotency_key)

    async def join_herd(
        self, herd_id: str, request: HerdJoin, *, idempotency_key: str | None = None
    ) -> ChangeResult:
        return await (self._root / "herds" / herd_id / "collars").write(
            "POST", request, ChangeResult, idempotency_key
        )

    async def merge_herds(
        self, herd_id: str, request: HerdMerge, *, idempotency_key: str | None = None
    ) -> ChangeResult:
        return await (self._root / "herds" / herd_id / "merge").write(
            "POST", request, ChangeResult, idempotency_key
        )

    async def rename_herd(
        self, herd_id: str, new_herd_id: str, *, idempotency_key: str | None = None
    ) -> ChangeResult:
        return await (self._root / "herds" / herd_id).write(
            "PATCH", HerdRename(id=new_herd_id), ChangeResult, idempotency_key
        )

    async def delete_herd(self, herd_id: str, *, idempotency_key: str | None = None) -> ChangeResult:
        return await (self._root / "herds" / herd_id).write("DELETE", None, ChangeResult, idempotency_key)

    async def register_collars(
        self,
        collars: Iterable[CollarRegistration],
        *,
        copy_plan_from: str | None = None,
        confirm_fence_removal: bool = False,
        idempotency_key: str | None = None,
    ) -> RegistrationResult:
        request = RegistrationRequest(
            collars=list(collars), copy_plan_from=copy_plan_from, confirm_fence_removal=confirm_fence_removal
        )
        return await (self._root / "collars").write("POST", request, RegistrationResult, idempotency_key)

    async def update_collar(
        self, dev_eui: str, update: CollarUpdate, *, idempotency_key: str | None = None
    ) -> ChangedCollar:
        return await self._locate_collar(dev_eui).write("PATCH", update, ChangedCollar, idempotency_key)

    async def replace_collar(
        self, dev_eui: str, replacement: CollarReplacement, *, idempotency_key: str | None = None
    ) -> ChangedCollar:
        return await (self._locate_collar(dev_eui) / "replace").write(
            "POST", replacement, ChangedCollar, idempotency_key
        )

    async def transfer_collar(
        self, dev_eui: str, transfer: CollarTransfer, *, idempotency_key: str | None = None
    ) -> TransferredCollar:
        resource = self._locate_collar(dev_eui) / "transfer"
        return await resource.write("POST", transfer, TransferredCollar, idempotency_key)

    async def retire_collar(self, dev_eui: str, *, idempotency_key: str | None = None) -> AssessedResult:
        return await self._locate_collar(dev_eui).delete_with_warnings(idempotency_key)

    async def set_stolen(
        self, dev_eui: str, is_stolen: bool = True, *, idempotency_key: str | None = None
    ) -> ChangeResult:
        resource = self._locate_collar(dev_eui) / "theft"
        return await resource.write("PUT" if is_stolen else "DELETE", None, ChangeResult, idempotency_key)

    async def put_feature(
        self,
        kind: FeatureKind,
        feature_id: str,
        request: FeatureRequest,
        *,
        idempotency_key: str | None = None,
    ) -> SavedFeature:
        return await (self._root / COLLECTION_PATHS[kind] / feature_id).write(
            "PUT", request, SavedFeature, idempotency_key
        )

    async def delete_feature(
        self, kind: FeatureKind, feature_id: str, *, idempotency_key: str | None = None
    ) -> AssessedResult:
        return await (self._root / COLLECTION_PATHS[kind] / feature_id).delete_with_warnings(idempotency_key)

    def _locate_collar(self, name: str) -> Resource:
        """The server resolves an ear tag, so that a repeated write has the same path."""
        return (self._root / "collars").select_child(name, allows_slash=True)
