# Two faults that passed every health check

An independent tester found both.

## A hung ingress

With only the ingress paused, every webhook through that host's nginx got 503 for as long as the pause lasted. nginx posted to the nodes
itself only after a refused connection, and it never marks the sole server of an upstream as failed.

A timeout now takes the same path, and marks the ingress as failed for 10 s, so later webhooks do not wait. One webhook in 10 s still
waits 5 s to test it. The cost is that webhooks also bypass a restarted ingress for up to 10 s, at no more than 1,500 a second.
`tests/reproductions/test_hung_ingress_stops_all_delivery.py` shows it.

## An isolated host

A host that had lost its private network kept answering 200 to `/readyz`, so the floating address stayed there and every release got 503.
Its node took the partition for a database outage, in which it must stay ready.

It is now unready if it lacks the database and no peer's host answers. A refused connection is an answer, so the last node stays ready
when the other processes have died. The cost is that the last of three hosts is unready while the other two have no power.
`test_a_node_without_the_database_and_its_peers_is_not_ready` in `tests/server/test_cut_links.py` shows it.
