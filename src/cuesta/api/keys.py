"""Routes that replace keys over the air."""

from cuesta.api.access import MANAGER_ONLY, OWNER_ONLY, STAFF_ONLY, Caller, StaffCaller
from cuesta.api.attempts import KeyedAttempt
from cuesta.api.collar_views import convert_collar
from cuesta.api.context import Context
from cuesta.api.route_class import RANCH_PATH, create_router
from cuesta.schema.base import CollarName, RanchId
from cuesta.schema.collars import Collar, GroupSigningKey
from cuesta.storage.collars.collar_states import fetch_collar
from cuesta.storage.ranches.attempts import claim_request
from cuesta.storage.ranches.transactions import write_ranch
from cuesta.storage.registration import key_rotations

router = create_router("keys", prefix="")


@router.post(f"{RANCH_PATH}/collars/{{dev_eui}}/rotate-key", dependencies=OWNER_ONLY)
async def rotate_collar_key(
    context: Context, caller: Caller, ranch_id: RanchId, dev_eui: CollarName, attempt: KeyedAttempt
) -> Collar:
    """Send a protocol 3 collar a new key. `is_key_rotation_pending` is true until the collar uses it."""
    async with write_ranch(context.database, ranch_id, context.clock.get_time(ranch_id)) as ranch:
        if await claim_request(ranch.connection, attempt):
            await key_rotations.request_key_rotation(ranch, caller.name, dev_eui)
        return convert_collar(await fetch_collar(ranch, dev_eui))


@router.get("/group-signing-key", dependencies=STAFF_ONLY)
async def get_group_signing_key(context: Context) -> GroupSigningKey:
    """Return the public key that verifies group messages, and how many collars hold it."""
    state = await key_rotations.fetch_signing_key(context.database, context.settings.fleet_key)
    return GroupSigningKey.model_validate(state._asdict() | {"public_key": state.public_key.hex()})


@router.post("/group-signing-key/rotate", dependencies=MANAGER_ONLY)
async def rotate_group_signing_key(
    context: Context, caller: StaffCaller, attempt: KeyedAttempt
) -> GroupSigningKey:
    """Sign with a new key, and send its public half to every protocol 3 collar."""
    await key_rotations.rotate_signing_key(context.database, context.settings.fleet_key, caller.name, attempt)
    return await get_group_signing_key(context)
