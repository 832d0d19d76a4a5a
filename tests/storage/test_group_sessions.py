"""A node creates the next session of a group ahead of its period, and deletes those that have ended."""

from types import SimpleNamespace

from cuesta.lorawan.regions import EU868
from cuesta.node.delivery.groups import GroupRunner
from cuesta.protocol.group_records import RanchGroups
from cuesta.reconciler.groups.roster import Roster
from tests.storage.test_groups import FIRST, load_records, save_change
from tests.support.storage import START


class SessionRegistry:
    def __init__(self):
        self.sessions = set()

    async def ensure_session(self, ranch_id, session):
        self.sessions.add(session)

    async def delete_session(self, ranch_id, session):
        self.sessions.discard(session)


async def test_successive_owners_keep_only_the_sessions_in_use(ranch):
    registry = SessionRegistry()
    runner = GroupRunner(ranch.database, None, None, registry, None, None)

    async def run_new_owner(now):
        roster = Roster(EU868, {})
        roster.update_groups(RanchGroups(await load_records(ranch), 0))
        reconciler = SimpleNamespace(groups=SimpleNamespace(roster=roster))
        await runner._update_sessions(SimpleNamespace(ranch_id=ranch.id, reconciler=reconciler), now)
        return roster

    await save_change(ranch, new=[FIRST])
    session_counts = set()
    for now in range(int(START), int(START) + 80 * 3600, 3 * 3600):
        [state] = (await run_new_owner(now)).groups.values()
        assert state.sessions.has_session(now) and state.sessions.has_session(now + 3 * 3600)
        assert registry.sessions == set(map(state.sessions.build_session, state.sessions.periods))
        session_counts.add(len(registry.sessions))
    assert session_counts == {1, 2}
    await save_change(ranch, expected=[FIRST], retired=[FIRST])
    await run_new_owner(now + 100 * 3600)
    assert (registry.sessions, await load_records(ranch)) == (set(), ())
