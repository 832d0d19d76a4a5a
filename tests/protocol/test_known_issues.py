"""Known issues of the collar protocol, as strict expected failures."""

from msgspec import structs

from cuesta.protocol.capabilities import GROUP_CAPABILITIES
from cuesta.protocol.collar import Collar
from cuesta.protocol.fragment import NO_HINT
from cuesta.protocol.group import Membership, build_setup_payload
from cuesta.protocol.group_fragment import build_group_payload
from tests.protocol.test_groups import ALL_MEMBERS, GROUP, MEMBER_INDEX, PLAN, create_member
from tests.reproductions.support.violations import IS_CONTROL, ViolationError, mark_open_bug


@mark_open_bug()
def test_the_secrets_of_one_member_give_no_other_member_a_fence():
    """P2: a collar enforces only a version that was assigned to it. Groups are therefore off by default."""
    member = create_member()
    dev_eui, key = "00C0FFEE00000099", bytes(range(100, 116))
    stolen_collar = Collar(dev_eui, key, GROUP_CAPABILITIES)
    stolen_collar.receive_downlink(build_setup_payload(key, dev_eui, Membership(GROUP, MEMBER_INDEX + 1)), 0)
    group = stolen_collar.flash.membership.group
    if IS_CONTROL:
        group = structs.replace(group, key=key)
    for index in range(PLAN.transfer.fragment_count):
        member.receive_group_frame(build_group_payload(group, ALL_MEMBERS, PLAN, index, NO_HINT), 0)
    if version := member.flash.active.version:
        raise ViolationError(f"the member activated the unassigned version {version}")
