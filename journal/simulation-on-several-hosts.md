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

From those I chose 900 s, which was too short. The run with three million collars showed it, and these runs of 18,000 confirmed it. They have uneven ranches, and
all edits in the first 180 s:

| Fast warm-up | p99, minutes | Last collar | Assignments that got a group fragment |
|---|---|---|---|
| 780 s | 10.2 | 17.4 | 90.1% |
| 900 s | 7.6 | 13.1 | 96.7% |
| 1,500 s | 6.7 | 10.5 | 99.7% |

On several hosts, the networks return to their true limit over two minutes, so 900 s there is between the first two rows. The manual now has 1,500 s.

A fast warm-up is harder than the long one in two ways. Its set-ups still count against the duty cycle during the rollout, and the nodes reload every ranch
just before it.

## Questions for separate machines

One machine cannot hold three million simulated collars and their backend.

1. How long do the planning, the registration, the read-back, the check and the report take with 3,000,000 collars?
2. How many cores and how much memory does the simulator need for each collar, and what is its lag?
3. Does the backend carry the fast warm-up, with 10,000 first contacts and then 10,000 set-ups a second?
4. Does a run outlast the loss of a machine of nodes, and of the primary's?

## Three million collars

One run of commit 53b5eff3 had the manual's command, with seed 901 and a warm-up of 900 s. To fit into half an hour, it had only the first three minutes of dawn's
edits, which is 149,959 assignments, and `max_duration_s=600`. **It is no result for dawn.** The largest ranch had 8,984 collars.

| Machines of 8 virtual cores | Services |
|---|---|
| 3 | The store |
| 6 | 5 nodes each, 2 of them with API workers |
| 10 | 6 simulator processes and 2 ingress processes each; one also had the coordinator |

One Python loop took 3.2 to 7.4 ms on them, and their hosts withheld 9 to 15 of the 152 cores during the load.

| Step | Seconds |
|---|---|
| Planning | 17 |
| Registration | 120 |
| Creating the cells | 22 |
| Read-back, and fetching 536 MB of history | 60 |
| Checking 27,294,478 events | 16 |
| The report, which grows with the assignments | 12 |

| From, s | Webhooks | Failed | Their p99, ms | Console p99, s | Lag p99, ms | Cores: simulator; nodes; API; ingress; store |
|---|---|---|---|---|---|---|
| -900: first reports | 3,008,181 | 0 | 110 | | 9 | 12.7; 8.7; 4.3; 2.2; 7.6 |
| -600: groups form | 4,969,995 | 49,252 | 2,278 | | 33 | 20.2; 15.8; 3.5; 2.6; 6.1 |
| -300: set-ups and reloads | 4,964,761 | 0 | 173 | | 12 | 20.9; 14.5; 2.6; 2.6; 4.3 |
| 0: a machine of nodes is killed at 178 s | 3,617,601 | 769 | 152 | 46 | 13 | 18.1; 10.0; 2.8; 2.3; unknown |
| 300: the primary is cut off at 298 s | 3,515,846 | 7,640 | 181 | 110 | 9 | 16.8; 10.1; 3.4; 2.2; 4.0 without the old primary |

1. Everything outside the simulated time took four minutes.
2. The simulator needs at most 7 cores and 21 GB for each million collars, so 1.3 to 1.5 ms for each webhook. Its busiest process used 0.42 cores for 50,000 collars.
3. Barely. The primary was 75% to 98% busy through most of the first ten minutes. Saving some groups timed out, and 1% of the webhooks failed while they formed.
   In one sample, a third of its running statements were the consoles' reads of changed collars, and a fifth the commits that wait for replication.
4. Yes. Each fault lasted 60 s. Webhooks were normal 8 s after the kill, and 25 s after the cut, with two short relapses. No receipt failed in the first, and 8,149 in the second.
   Consoles took up to 152 s to show a receipt.

The p50 was 4.3 minutes and the p90 6.6. When the run was cut off, seven to ten minutes after the edits, 7,500 collars were unconfirmed. The checker reported those under P4, and nothing else.
Only 89.6% of the assignments got a group fragment, and nearly all of the slowest had no group. The local runs above get the same share from too short a warm-up.

An earlier run had 60,000 collars in one process on an overloaded machine, with all of dawn's edits in five minutes. Every collar confirmed without a violation, but the lag
reached seconds. So a faster wave of edits than dawn's needs more processes.
