# Nodes of the previous release during a migration

## Problem

The migration moves the tables to another schema, so a node of 0.1.0 can neither read nor write them. It first waited only
for nodes that had renewed their registration within 45 s. The [independent check](promise-check.md) paused a node for
longer. When it resumed, it reported ready and delivered its cached fence, after an emergency release on the new node.
Delivery without the database is a feature of that release, and its code cannot change.

## Options

The rejected ones were judged from the source of 0.1.0, and not built.

| Option | Verdict |
|---|---|
| Leave empty tables in the old schema, so that the node drops its ranches | After a pause it waits only 1 s for a reload, and during a partition it reloads nothing. |
| Send it nothing that it accepts | TLS already does that between three hosts. But its own host's old load balancer still takes the webhooks of a hosted network server. |
| Replace the network server's key | It is the only true fence, but needs the operator and the server's administration for every upgrade. |
| Take a refused connection for an exit | A firewall that rejects packets looks the same, and so does a node that has loaded its ranches but does not listen yet. |
| Wait for every registration, whatever its age, and remove one only on proof of an exit | Chosen. |

The proofs are: the node's own orderly exit; a new node that has its address; a new node on its host that can bind its port;
the lock of a local cluster's directory; and an operator's `cuesta forget-node`. The check locks the registrations in the
migration's transaction, so a node that starts meanwhile is either waited for or loads nothing.

Two more instances of the defect were found while reading. `cuesta restore` migrated without any check. And new nodes accepted
an old node's heartbeat, and would have forwarded webhooks to it; the heartbeat's path now contains the schema version.

## Cost

If the third host fails after the other two were upgraded, nothing serves until it returns or the operator runs one command.
A node that once crashed at an address that is no longer used needs that command too.

## Checks with the real release

| Case | Result |
|---|---|
| A node of 0.1.0 is paused for 55 s, and then killed | Two new nodes waited, with one log line each. The remaining one was ready 5.8 s after the kill. |
| `cuesta cluster up` of 0.1.0 is killed with one of three nodes paused, and this release starts with two | No old node survived. The cluster was ready in 4.5 s. |
| Under systemd, the last old host is partitioned for about 55 s, and returns | The migration waited in all three runs, and P1 and P3 held. |

## The log of a waiting node

It logged `task_failed` with a traceback, for a missing column. Its connection received the old nodes' change notifications,
and it loaded those ranches from the old schema. The wait now has connections of its own, which do not listen.
