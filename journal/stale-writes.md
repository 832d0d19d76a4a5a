# An edit from a paused machine fenced a released herd

An independent tester paused a machine while edits were on their way, released the herds elsewhere, and resumed it. The edits were
then saved. They had waited in nginx's socket or in an API worker, and one had even been refused with 429 on another machine.

## Cause

The only check ran in the node's main process, before it passed a request on, and knew only of that process's own pauses. nginx
stamped a request without `Attempt-Time` when it resumed, so the request looked newer than its refused repetition.

## Fix

`claim_request` now decides, inside the transaction and under the locks that order the write.

- It asks the node whether the client is still connected, and whether the node has been paused since it read the request. This needs
  no client's clock, so it also covers releases and writes without a key.
- A closed connection can go unnoticed, since a paused machine can lose the FIN. So a write with a key is also refused if the ranch
  has saved one that arrived over 2 s after this one was sent. A slow clock looks the same. The refusal is therefore recorded, and a
  repetition passes if the two arrived about as far apart as they were sent. Attempts from one backlog arrive together, and fail.
- nginx's stamp names its load balancer. After a 429, the first attempt through each other load balancer is refused too.

| Rejected option | Objection |
|---|---|
| Refuse every old `Attempt-Time` | A phone with a slow clock could save nothing. |
| Check the connection just before the commit | nginx abandons a node after 6 s. A release that takes longer would never be saved. |
| Refuse any write that another has overtaken before its commit | A long import would starve among ordinary edits. |
| One row per ranch with its latest write | Map changes claim before they lock the ranch, and plans after, so they would deadlock. |

## Cost and limits

Each write makes one more call from its worker to the node, and one without a key now stores a row too. A client whose clock is
slow repeats a write once if the ranch was changed within its clock's error.

## What a second tester found

- Without a FIN, an edit from a fast clock or without `Attempt-Time` still passed a paused nginx. Heartbeats now name their host and
  its latest pause, and such a write is refused if its load balancer's host has just resumed. While a node there is silent, the write
  first waits 2.5 s for it, because nginx is heard sooner than the node.
- Since nginx no longer set `Attempt-Time`, a new release from plain curl was refused for a second after a pause. For a release,
  nginx's stamp counts again.

## The redesign

A third tester showed that a release still passed a paused nginx to a healthy node, and removed newer fences. Releases were exempt
from every rule that read a client's clock, and a load balancer's pause was only inferred from the node on its host.

Each node now probes each load balancer, so the cluster's own clocks bound when a request was sent. `determine_arrival` computes that
bound, and `_reject_stale_attempt` decides in the transaction. A release whose bound is uncertain is refused only if the ranch has
saved a write since the pause began. A node's own pause interrupts its probes, so it first asks whether a peer saw the load balancer
run. The host names in heartbeats, the wait of 2.5 s and the code `node_resumed` are gone.

| Rejected option | Objection |
|---|---|
| Redirect a doubtful release, to prove that its client still waits | curl and the Python client follow no redirect, so it would be a refusal. |
| Store the probes in the database | Every failover would look like a pause of all load balancers. |
| Refuse only writes that were overtaken | An edit and a release in one backlog have no known order, and the manual promises more. |

The cost is four small requests a second from each node to each load balancer. A new release without a correct clock needs one
repetition if it arrives in the second after a pause in which its ranch was changed: nothing tells it from the stale one.
`test_a_resumed_load_balancer_passes_a_new_release_of_a_wrong_clock` and the test before it have these two histories.

A fourth tester paused a node together with its clocks, as some hypervisors do, so that it noticed nothing. The transaction now also
compares the database's clock with the node's prediction from before the request, which costs one statement.
`tests/reproductions/test_suspended_machine_saves_stale_write.py` shows that.

On a busy machine, 3 of 200 tests then got `stale_attempt` with nothing paused. A node's first probe had counted as the end of a pause,
and so had a stall before its port opened. Neither does now. A stall of up to 5 s does not count either if the kernel's scheduler
statistics show that the node was running or runnable. `tests/server/test_stalled_writes.py` shows these.

## Tests

The last four tests of `tests/api/test_delayed_attempts.py`, and the last five of `tests/server/test_takeover.py`.
