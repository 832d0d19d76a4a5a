# A simulation on several hosts

## Problem

The radio model and the checker had run only on one machine, with at most 60,000 collars. The runs with three million used the benchmark's radio, which
loses nothing. A dawn of three million collars, with faults, has to run in real time and within about an hour.

## The workers

The benchmark's [workers](benchmark-on-several-hosts.md) already had TLS, typed steps and snapshots of machines. That code moved down into the simulator's package,
and a connection's path now selects the service. A simulation has one connection for each process, so no message holds more than one process's results.

| Question | Decision |
|---|---|
| Relay the local pool's pickled calls? | No: a peer could run any code. Seven typed steps suffice, because the coordinator injects no fault. |
| Send the layouts? | No. The coordinator plans 3,000,000 collars in 22 s and 1.4 GB, and sends the edits. A process rebuilds its own cells in 0.3 s. |
| How do nodes find a process? | Each is a stored network, so any running cluster serves any scenario. |
| When does a cell stop? | With the last cell. Locally each stops when it has converged, but here the load would then fall before the faults. |
| Faults from the scenario? | No. A worker that can kill processes or cut links is a remote shell, and the machines' owner already has better tools. |

A paced cell used to wake every 50 ms to notice new requests, which would be 140,000 wake-ups a second for 7,000 cells. A request now wakes it.

## Checking in bounded memory

Every rule concerns one ranch, and one process records each ranch. So each process checks its own segment, in the memory that its cells have just freed.
The joined history marks the boundaries, and `cuesta check` refuses a ranch that crosses one.

## The warm-up

Groups take two hours to form, because a gateway sends six frames a minute.

| Option | Why not, or why |
|---|---|
| An accelerated clock across hosts | 72 million uplinks take half an hour at the backend's limit, and the nodes would not be `cuesta serve`. |
| Form groups without a cluster, and write them into the database | It would save about ten minutes, but bypass the code that saves groups and creates their sessions. |
| A shorter warm-up alone | Too few collars have a group; see the table. |
| Lift the frame limit until time 0 | Chosen. Every set-up crosses the lossy radio within the duty cycle, and an operator can change that limit on a network. |

These are single accelerated runs of a `dawn` of 12,000 collars, on a cluster:

| Warm-up | p50, minutes | p99 | Last collar | Of the slowest 1%, those without a group |
|---|---|---|---|---|
| 7,200 s | 4.0 | 6.9 | 10.8 | 0 of 60 |
| 1,200 s | 4.7 | 14.7 | 27.7 | 47 |
| 900 s, fast | 4.1 | 6.8 | 11.1 | 2 |
| 1,200 s, fast | 3.9 | 6.6 | 10.3 | 0 |

A fast warm-up is harder than the long one in two ways. Its set-ups still count against the duty cycle during the rollout, and the nodes reload every ranch
just before it.

## Questions for separate machines

One machine cannot hold three million simulated collars and their backend.

1. How long do the planning, the registration, the read-back, the check and the report take with 3,000,000 collars?
2. How many cores and how much memory does the simulator need for each collar, and what is its lag?
3. Does the backend carry the fast warm-up, with 10,000 first contacts and then 10,000 set-ups a second?
4. Does a run outlast the loss of a machine of nodes, and of the primary's?
