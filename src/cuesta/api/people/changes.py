"""What the routes that end access share: their dry run, and the warnings of their response."""

from dataclasses import dataclass
from typing import Annotated, Any

from fastapi import Depends, Query, Response

from cuesta.api.access import Caller, OwnTokens, StaffCaller, check_role, has_role
from cuesta.api.operations import DryRun
from cuesta.schema.people import AccessChange, Token
from cuesta.schema.warnings import RiskWarning, Severity
from cuesta.storage.people.consequences import Actor, ConsequenceCode, Consequences

CHANGE_ROUTE: dict[str, Any] = {
    "status_code": 204,
    "response_model": None,
    "responses": {200: {"model": AccessChange}},
}

# The worst consequence is first.
_WARNINGS: dict[ConsequenceCode, tuple[Severity, str]] = {
    "last_owner": ("danger", "no owner stays signed in to {}, so only a manager can give access to it"),
    "last_manager": ("danger", "no manager stays signed in, so only the administrator can manage the staff"),
    "other_ranches_remain": ("caution", "the access to these ranches continues: {}"),
    "staff_role_remains": ("caution", "the role in the staff continues"),
    "ranches_ended": ("caution", "the device's access ends at once in: {}"),
    "staff_role_ended": ("caution", "the device's role in the staff ends at once"),
    "revocation_requested": (
        "caution",
        "if the device has another ranch or a staff role, it keeps that until an owner or manager there "
        "revokes it, or invites this device under your name; they are told at once",
    ),
    "unlisted_ranches_ended": ("caution", "the tokens and invitations that it created in other ranches end"),
    "devices_ended": ("caution", "the devices that were added from it end too: {}"),
    "invitations_ended": ("caution", "the open invitations for these people end too: {}"),
    "tokens_ended": ("caution", "the tokens that were created for these people or programs end too: {}"),
    "notifications_ended": ("caution", "the notifications to these destinations end: {}"),
    "notifications_withheld": ("caution", "until they are assigned, alerts are withheld from: {}"),
    "shared_notifications_continue": ("note", "these destinations belong to the ranch and continue: {}"),
    "invited_people_remain": ("note", "these people have accepted an invitation, and keep their access: {}"),
}


def select_change_body(
    response: Response, consequences: Consequences, is_dry_run: bool
) -> AccessChange | None:
    """Answer 200 with a body for a dry run or a danger, and otherwise leave the status at 204."""
    warnings = [
        RiskWarning(
            code=code,
            severity=severity,
            message=message.format(", ".join(name or "an unnamed device" for name in names)),
            parameters={"names": names},
        )
        for code, (severity, message) in _WARNINGS.items()
        if (names := consequences.names_by_code.get(code)) is not None
    ]
    if not (is_dry_run or any(warning.severity == "danger" for warning in warnings)):
        return None
    response.status_code = 200
    ended_tokens = list(map(Token.model_validate, consequences.ended_tokens))
    return AccessChange(warnings=warnings, ended_tokens=ended_tokens)


@dataclass(frozen=True)
class _Reply:
    response: Response
    actor: Actor

    def select_body(self, consequences: Consequences) -> AccessChange | None:
        return select_change_body(self.response, consequences, self.actor.is_dry_run)


async def _create_reply(
    response: Response,
    caller: Caller,
    staff_caller: StaffCaller,
    own_tokens: OwnTokens,
    dry_run: DryRun = False,
) -> _Reply:
    ranch_ids = frozenset(record.ranch_id for record in own_tokens)
    visible_ranch_ids = None if has_role(staff_caller, "manager") else ranch_ids
    return _Reply(response, Actor(caller.token_id, visible_ranch_ids, dry_run))


async def _check_all_ranches(
    staff_caller: StaffCaller,
    all_ranches: Annotated[bool, Query(description="Also in the staff and every other ranch.")] = False,
) -> bool:
    if all_ranches:
        check_role(staff_caller, "manager", "all_ranches")
    return all_ranches


Reply = Annotated[_Reply, Depends(_create_reply)]
AllRanches = Annotated[bool, Depends(_check_all_ranches)]
