# Three million collars under faults and overload

## Questions

The [run with a bounded store](three-million-collars-bounded-store.md) had no faults and no consoles, and its ingresses collapsed at 54,000 uplinks a second. One machine cannot hold 48 cores of backend and its load.

1. Do the recovery targets hold at full size: a machine of nodes cut off, a cold start, a backlog of webhooks, and the loss of the primary?
2. With early refusal and 10 to 12 ingress processes, does 54,000 a second still lose receipts? How fast does the cluster recover from that, and from 90,000?
3. What do 10,000 consoles cost, and what is their latency? How long do `GET /v1/dawn?limit=500` and `GET /v1/collars?search=absent` take?
4. At 15,000 a second, what are the CPU time per uplink of each part, the enqueue p99 and the edit p99?
5. Does the placement oscillate?

## Answer

**No final state was wrong, but most targets of latency and recovery are missed.** The nodes have too little reserve: about 1,100 µs of all services for each uplink leaves their main processes 50% to 85% busy at 15,000 a second.

1. The backlog nearly meets its target. A machine of nodes takes 28 s, a cold start 57 s, and the primary's successor was still saturated after 65 s.
2. At 54,000, 13 of 58,627 receipts failed, where the last run lost 76,120. At 90,000 the senders' queues still collapse, and webhooks are normal 8 s afterwards.
3. The consoles add about 5.5 cores, with a p99 of 3.2 to 9.5 s. Beside them, the cluster does not recover from the loss of a machine of nodes.
4. A node takes 621 µs, the store 246, the ingress 156 and the API 75. The enqueue p99 is 115 ms and the edit p99 522 ms, in the best phase.
5. Single cells rarely return, but the capacities swing, and the moves themselves refuse webhooks.

## Method

Two runs of `cuesta bench --spec spec.json --collars 3000000 --warm-up --duration 45` at commit a5b23a3a, each from an empty database on the same machines, with TLS, The Things Stack's dialect and collars of protocol 2.
There were 15 edits a second at 15,000 uplinks, and 50 above. The first had `--backlog-at 270`, and the second `--consoles 10000`.

| Machines, with 48 cores in the first four rows | Services |
|---|---|
| 1 of 8 cores | The primary |
| 2 of 4 cores | A standby and 3 ingress processes each |
| 2 of 4 cores | 3 ingress processes each |
| 3 of 8 cores | 5 nodes each, 2 of them with API workers |
| 4 of 8 cores | 6 load generators each |

They were virtual machines with round trips of at least 2 ms, and **noisier than the last run's**. One Python loop took 4.7 to 9.3 ms. Hosts withheld up to 21% of the primary's machine, 24% of a machine of nodes, 50% of a standby's and 61% of a generators' machine.
Registration took 137 and 127 s, and the warm-up 286 and 269 s. The first phases include the warm-up's end: in 70 s, the nodes published 396,000 first contacts, which each make two nodes load a collar.

## The first run

| From, s | Offered, and event | Refused or late | Receipts failed | Enqueue p50; p99, ms | Edit p50; p99, ms | Slowest release, ms | Ingress; nodes; API and nginx; store, µs per answered uplink |
|---|---|---|---|---|---|---|---|
| 0 | 15,000 | 0.7% | 5 | 33; 582 | 386; 1,022 | 1,044 | 170; 647; 80; 243 |
| 45 | 15,000 | 0 | 0 | 27; 115 | 279; 522 | 377 | 156; 621; 75; 246 |
| 90 | A machine of nodes is cut off for 30 s | 0.6% | 12 | 36; 3,221 | 420; 6,442 | 1,646 | 163; 604; 70; 284 |
| 135 | 15,000 | 0.05% | 0 | 38; 255 | 411; 1,067 | 788 | 145; 670; 79; 283 |
| 180 | All nodes are killed | 64% | 18,966 | 38; 707 | 9,514; 32,701 | 1,542 | |
| 225 | 15,000 | 1.4% | 759 | 34; 201 | 386; 1,325 | 878 | 182; 679; 115; 319 |
| 270 | With the backlog | 1.0% | 0 | 48; 267 | 346; 608 | 569 | |
| 315 | With the backlog | 1.3% | 8 | 48; 361 | 439; 3,084 | 878 | |
| 360 | With the backlog | 0.3% | 0 | 53; 197 | 354; 648 | 569 | |
| 405 | With the backlog until 429 s | 0.3% | 1 | 41; 224 | 317; 545 | 582 | |
| 450 | 15,000 | 0.2% | 0 | 32; 255 | 250; 557 | 511 | 189; 690; 83; 244 |
| 495 | 54,000 | 26% | 12 | 897; 2,229 | 582; 19,027 | 841 | 166; 353; 73; 134 |
| 540 | 54,000 | 42% | 1 | 500; 2,278 | 755; 13,166 | 621 | 204; 444; 106; 164 |
| 585 | 15,000 | 0.9% | 0 | 33; 331 | 386; 937 | 823 | 193; 738; 186; 345 |
| 630 | 90,000 | 92% | 37,688 | 1,044; 5,417 | 430; 1,795 | 738 | |
| 675 | 15,000 | 4.3% | 68 | 33; 3,830 | 304; 2,650 | 878 | 243; 751; 106; 295 |
| 720 | The primary is cut off for 45 s | 3.8% | 12,915 | 32; 304 | 608; 26,909 | 723 | |
| 765 | 15,000 | 4.1% | 16,812 | 34; 267 | 1,189; 11,561 | 979 | |

No edit or release failed. 560 reads failed at 54,000, and one after the loss of the primary. A release waits for the previous one, so few were sent during an outage.
Even without a fault, single seconds exceeded the p99 of 250 ms that defines normal service, so the following times are not exact.

| Event | Target | Result |
|---|---|---|
| A machine of nodes is cut off | Normal in 5 s | **28 s.** Of 3,765 failed webhooks, about 3,000 were in the first 7 s. No receipt failed. Edits and reads took 9 s. |
| It returns | | 12 receipts failed, because its nodes got webhooks before their database connections worked. Webhooks were slow for 54 s. |
| Cold start | 30 s | The nodes started after 25 to **40 s**, 11 of them within 30. Webhooks were normal after **57 s**. |
| A backlog of 6,024,441 webhooks | Normal 10 s later; no live receipt refused | It took 159 s, and 0.8% of it was refused. Service was normal at its end, but not from 8 to 29 s later. **9 of 95,039** live receipts failed. |
| 54,000 for 90 s | All answered; no receipt refused; releases in 2 s | **39,894, then 31,268** a second; **13 of 58,627**; 0.84 s |
| After that | Normal in 10 s | Refusals fell below 2% in 3 s. Webhooks were normal after **26 s**, and reads after **41 s**. |
| After 90,000 for 45 s | Normal in 10 s | 8 s |
| The primary is cut off | Writes resume in 20 s | The successor accepted connections after 14 s, and the first second's edits took 19 s at the median. **Receipts still failed after 65 s**, when the run ended. |

## The second run: 10,000 consoles

| From, s | Refused or late | Receipts failed | Enqueue p50; p99, ms | Edit p50; p99, ms | Console p50; p99, s | Cores: ingress; nodes; API and nginx; store |
|---|---|---|---|---|---|---|
| 0 | 3.5% | 5 | 59; 663 | 569; 1,354 | 1.8; 4.0 | 2.9; 11.6; 3.0; 5.3 |
| 45 | 2.8% | 0 | 64; 469 | 534; 1,044 | 1.6; 3.2 | 2.8; 11.5; 3.3; 5.1 |
| 90 | 2.8% | 0 | 60; 459 | 663; 1,915 | 1.5; 6.0 | 2.7; 11.1; 3.3; 5.2 |
| 135 | 4.0% | 1 | 71; 707 | 663; 1,139 | 1.9; 9.5 | 2.8; 11.8; 3.3; 5.6 |
| 180: a machine of nodes is killed | 62% | 92 | 291; 2,089 | 23,629; 40 failed | 86% never shown | 2.6; 8.5; 2.8; 4.2 |
| 225 | 51% | 1,078 | 261; 1,189 | 27,498; 94,517, and 3 failed | 87% never shown | 2.7; 8.2; 2.8; 3.3 |
| The first run from 0, 45 and 450 s | | | | | | 2.3 to 2.8; 9.3 to 10.3; 1.1 to 1.2; 3.6 to 3.7 |

The services used 22.1 to 23.4 cores, against 16.5 to 18.0: about **5.5 more**, where the target is 4. The runs did not alternate, and the second was noisier, which also inflates the consoles' latency.
"Never shown" means not within 10 s of the load's end. After the kill, the slowest release took **5.3 s**, and two thirds of the reads failed. The benchmark needed about 7 minutes to open the consoles, because each generator opens one at a time.

In the third phase, nine requests each took:

| Request | Target, ms | Fastest | Median | Slowest |
|---|---|---|---|---|
| `GET /v1/dawn?limit=500`, of 1 MB | 1,000 | 352 | 673 | **2,527**; three exceeded the target |
| `GET /v1/collars?search=absent` | 1,000 | 249 | 362 | 957 |

## Where the machines' time went

| Load | Machines | Services | Other | Withheld | Disk wait | Idle | Sent, MB/s |
|---|---|---|---|---|---|---|---|
| 15,000, from 45 s | Primary | 37% | 9% | 21% | 1% | 32% | 37 |
| | Standbys with ingresses | 22% | 14% | 3% | 2% | 59% | 4 |
| | Nodes | 43% | 7% | 3% | 0% | 46% | 12 |
| | Ingresses | 17% | 16% | 6% | 0% | 61% | 5 |
| 54,000, from 540 s | Primary | 51% | 8% | 12% | 0% | 29% | 89 |
| | Standbys with ingresses | 55% | 25% | 5% | 1% | 14% | 13 |
| | Nodes | 72% | 9% | 3% | 0% | 16% | 18 |
| | Ingresses | 38% | 17% | 2% | 0% | 43% | 15 |
| 15,000 with consoles, from 45 s | Primary | 52% | 9% | 6% | 0% | 33% | 50 |
| | Standbys with ingresses | 32% | 18% | 9% | 1% | 40% | 6 |
| | Nodes | 62% | 8% | 12% | 0% | 18% | 61 |
| | Ingresses | 13% | 14% | 13% | 0% | 60% | 4 |

## What stands in the way

[A later run](three-million-collars-recovery.md) follows these up.

1. **The nodes' CPU time.** At 54,000 their main processes were 82% to 99% busy. With consoles, they were 66% to 90% busy at 15,000, so ten nodes could not replace fifteen.
   The survivors' machines then had under one idle core, and nginx's CPU time tripled, probably from consoles that repeated their requests. The first cut-off was easier: it had no consoles, and removed the slowest machine, which had the fewest collars.
2. **A cell moves before its target has loaded it.** `Coordinator.update_placement` completes a move one interval of 0.5 s after preparing it, and asks for no confirmation. If the store is busy, the new owner answers
   "is not loaded yet", to receipts too. From the backlog on, the logs have 31 such lines, and 27 came within 4 s after a move to that node. They coincide with all nine receipts that failed around the backlog.
3. **Capacities swing.** In 810 s, 616 moves carried 1,131,000 collars. Of 407 cells, 132 moved again, but only 10 moves returned a cell to an earlier owner. The cold start forgot the capacities, and gave 100,000 collars back to the slow machine.
   The backlog then moved 606,000 in 159 s, twice the budget, which shedding lifts. Three nodes began the burst with over 100,000 added collars each, where the mean is 200,000. With consoles, 269 moves carried 436,000 collars in 181 s, without settling.
4. **Queued webhooks hold the senders' connections.** **Wrong guess:** that twelve ingress processes with early refusal would save the receipts at 90,000. The logs show no early refusal, and the ingress machines were 43% idle.
   The generators sent as many bytes as at 54,000, about 55,000 webhooks a second, so each of their 14,000 connections was held for 0.25 s. The queues of 12 processes for 15 nodes hold 11,520 webhooks even while shedding.
   The rest waited in the generators, without a priority, and reached the timeout after 6 s. This follows from those figures; no run with shorter queues has confirmed it.
5. **The primary's successor was too small.** It had 4 cores, shared with an ingress, so this layout is partly to blame. It had no idle time, 38 processes waited for a core, and it read 38 MB/s from disk. All three store machines need the primary's size.
6. **A slow rewind becomes a complete copy.** The returning primary waited for its successor's checkpoint, which was still running 48 s later. After 20 s, `replace_damaged_data_forever` took that for a failed start.
   The copy was not streaming three minutes after the machine returned.
7. **The consoles' scan for changes** had the most statement time, 53 s in a minute, and reading the changed collars another 22 s. It visits the contact of every collar of a watched ranch. Routine contacts had 17 s.
   At 54,000 without consoles, the progress of edits led with 75 s in 90 s, before contacts with 36 s.
8. **A cold start** opens a node's port only after its ranches are loaded. Whether the store or the nodes limit that was not measured.

ChirpStack, groups, ten minutes at 54,000, and the scaling from 10 to 40 nodes were not run.
