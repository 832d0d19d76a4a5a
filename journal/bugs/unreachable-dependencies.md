# A node without its database link kept its ranches

An independent tester cut only the database connections of one node. A release got 201 elsewhere and reached none of that node's
collars, and their escapes raised no event. Ranches that nginx hashed to the node could not save a release at all. The new fault test
showed the first half for the link to the network server too.

## Cause

A node counted as live for as long as it sent heartbeats. That is right in an outage of the database, in which it still delivers
known fences, but the node could not tell an outage from its own fault.

## Fix

Each node probes the database and each network server once a second, and its heartbeat lists those that it reaches. It hands over its
ranches once it has failed for 4 s to reach something that a serving peer reaches, if that peer also reaches all the rest. Without
the database it then has nginx pass API requests to another node, as it does with a wrong clock. Ingresses relay the heartbeats, so
this works for a node that has lost its peers as well.

- The database probe is a replication barrier. It proves that a commit completes, and has its own connection, so a busy pool does not
  look like a fault.
- The network server gets a request without effect. Learning of a fault from failed enqueues would cost the first collars of a
  release a whole reporting interval.
- Servers were first compared by URL. A tester's node reached its server through a proxy, so no peer seemed to reach it. They are now
  named by the setting that configures them.
- The first version refused API requests as soon as a peer's heartbeat looked better. An existing test then saw `/readyz` fail at
  the start of an outage, because that heartbeat was a second old. Both responses now wait for the same 4 s.
- A second tester showed that a node took its ranches back in a database outage, after it had unloaded them. It now waits for the
  database too. And a node that lacked both links remembered only one, so it did not pass API requests on.

## Cost

A cut link takes about 9 s to act on. The probes are one empty commit and one request per network server, each second. A node that
cannot reach one of several network servers hands over all its ranches.

## Tests

`tests/server/test_cut_links.py` cuts each single link of a node while twelve ranches report and are released. It also checks that an
outage moves no ranch.
