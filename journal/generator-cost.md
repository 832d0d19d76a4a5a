# What a load generator costs

A run at 54,000 uplinks a second must not need more cores for its load than for the cluster. The generators used 430 to 700 µs for
each uplink, so 54,000 a second would have taken 23 to 38 cores. All figures are CPU time, on a machine of 32 cores that others kept busy.

## The wrong guess

I expected the reference collar and the JSON bodies to be the cost, and planned byte templates and a fast path for idle collars. In a
loop without sockets, the report, the body and the schedule together take 41 µs behind The Things Stack and 45 µs behind ChirpStack.

## The measurement

One generator, 100,000 collars, against a real cluster:

| Uplinks a second | µs for each, The Things Stack | Cores | µs for each, ChirpStack | Cores |
|---|---|---|---|---|
| 500 | 611 | 0.31 | | |
| 1,000 | 428 | 0.43 | 896 | 0.89 |
| 2,500 | 216 | 0.54 | | |
| 3,000 | 212 | 0.64 | 343 | 1.03 |
| 5,000 | 175 | 0.88 | | |
| 7,000, and 2.9 s behind | 134 | 0.94 | | |

That is about 0.3 cores and 105 µs for each uplink. The fixed part is wake-ups: one for each tick of 1 ms and one for each response, each on cold caches.
A profile at 3,000 a second has no Python function above 5% of its own, and 36% in the event loop and the kernel. ChirpStack's gRPC server adds threads.

## Options

| Option | Gain | Decision |
|---|---|---|
| Half as many generators, each at 2,000 a second (1,200 behind ChirpStack) | 428 to about 260 µs; 190 µs at 3,500 a second on hosts of their own | Done |
| Templates for the bodies, and idle reports without the reference collar | At most 41 µs, estimated 25 | No: a second encoder of both formats |
| A tick of 4 ms | Estimated 0.15 cores for each generator | No: it adds 2 ms to every latency, and the bursts make the ingress look cheaper than with a real server |

A generator registers one ranch at a time, so a local run also has at least one for each 125,000 collars.

## Long phases

The garbage collector was off for the whole run, because a collection of the fleet would be measured as latency. Ten minutes of failed requests leave
cycles behind. Only the young generations are now collected. Freezing the fleet is not enough, because each collar replaces some of its objects.

A collar of protocol 3 takes 103 µs and 5.6 KB in the loop without sockets, against 41 µs and 1.7 KB for protocol 2.
