# An acknowledged return was lost in a crash

**Found by** the independent promise check of release 0.3.0: a return's webhook got 204 while the database still had the escape.

**Cause.** A node commits an inside report before it answers only if it knows of an escape. It learned of escapes from its own commits and
from loading the ranch. An escape changes no revision, so one that another node committed after that load stayed unknown. The same held for
a standby that took over without the database, and for a load that was read before the node's own commit and applied after it.

**First fix.** Every node polled its ranches' escapes once a second, and committed every possible return for 5 s after a takeover. That left a window
of one poll wherever two nodes served a ranch for longer. Reports are 10 s apart, but their webhooks need not be.

**Fix.** An inside report can end an unknown escape only if the node has not seen the report before it. Such a webhook now waits for a read of the
escapes in progress, which begins after its arrival, and for a commit if there is one. The 5 s rule is gone. The poll remains for an escape that
arrives after its return.

| Option | Assessment |
|---|---|
| Always commit an inside report after a gap | Exact, but every shed webhook then causes a write, so an overload feeds itself. |
| Raise the ranch's revision with each escape | An escape would wait for the ranch's lock. |
| Notify the other nodes | A notification is lost with its connection, and can arrive after the return. |
| One shared read for each batch of such reports | Exact, and at most 40 statements a second under any load. |

**Cost.** The first inside report after a lost uplink waits up to 25 ms and one read. During a database outage it gets 503, as do that collar's
further reports, and delivery continues. An inside report that overtakes its escape is no return yet, and is written like a position.

**Tests.** `tests/server/test_durable_returns.py` has two real owners and kills one right after its 204.
