# An acknowledged return was lost in a crash

**Found by** the independent promise check of release 0.3.0: a return's webhook got 204 while the database still had the escape.

**Cause.** A node commits an inside report before it answers only if it knows of an escape. It learned of escapes from its own commits and
from loading the ranch. An escape changes no revision, so one that another node committed after that load stayed unknown. The same held for
a standby that took over without the database, and for a load that was read before the node's own commit and applied after it.

**Fix.** Every node that handles a ranch polls its escapes in progress once a second. Until a poll has begun 5 s after the takeover, the node
commits every inside report that can be a return, which is one after a gap in the frame counters.

| Option | Assessment |
|---|---|
| Always commit an inside report after a gap | Exact, but every shed webhook then causes a commit, so an overload feeds itself. |
| Raise the ranch's revision with each escape | An escape would wait for the ranch's lock. |
| Notify the other nodes | A notification is lost with its connection, so it needs the poll anyway. |

**Cost.** One indexed query per node and second. A standby that takes over during a database outage answers 503 instead of 204, and still
delivers. If two nodes serve one ranch for longer than 5 s, a return whose webhook follows that of its escape by less than one poll is still
written with the next batch, like a return that overtakes its escape. A collar's reports are at least 10 s apart.

**Tests.** `tests/server/test_durable_returns.py` on real nodes, and `test_a_return_is_committed_if_another_node_has_recorded_the_escape`.
