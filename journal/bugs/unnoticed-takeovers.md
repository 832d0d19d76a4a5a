# A returning owner used its outdated copy of a ranch

An independent tester blocked an owner's port for some seconds, and left its database link alone. After its return, a collar regressed
from `stored` to `pending`, and an animal whose escape the standby had saved stayed `escaped` through 40 inside reports.

The owner reloaded only after a pause, or after it had lost both the database and all peers. Here it noticed nothing, since its own
connections worked. A third symptom to watch for would have been another patch, so the peers now state the fact itself: a heartbeat
says how long ago its node handled a webhook, or wrote a contact, of each ranch that the placement assigns to another node. An owner
whose complete load is older reloads before its next webhook. Ingresses relay the heartbeats ahead of their webhooks, which covers an
owner that has not heard its peers again yet.

Reloading on each such heartbeat would have loaded every ranch twice a second for as long as the fault lasted. The cost now is one to
three complete loads of a ranch after a takeover ends.

`test_a_returning_owner_knows_the_uplinks_that_its_standby_handled` in `tests/server/test_cut_links.py` shows it.
