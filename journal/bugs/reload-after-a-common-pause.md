# One extra reload after all nodes were paused

`test_a_pause_of_all_nodes_opens_no_connection_and_reloads_no_ranch` failed once on a very busy machine, with one more complete load
than expected.

A resumed owner asks its peers which ranches they have used, and reloads everything if one has not answered within 0.5 s. Resuming the
standby 0.8 s after the owner gave such reloads in two of two runs, and resuming both together in none of two. That is the probable cause.

The behaviour stays, because it breaks no promise. A silent peer may have used the ranch, and a webhook waits only 1 s for the reload, so
a longer wait for the answer would make the owner act on a copy that can be outdated.

A later trace of every invalidation, in nine runs on one shared core, found no other cause. It showed where the delay came from: the test
resumed the nodes in turn, and listed each one's processes first. The first node then waited up to 0.22 s for its answer, and the second
about 0.02 s. The test now signals both main processes together. Its assertions are unchanged.
