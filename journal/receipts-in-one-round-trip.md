# Receipts in one round trip

## Problem

A batch of receipts took six round trips: BEGIN, the collars' keys, their fences, the row locks, the insert and COMMIT. The owner
already held the keys and fences. Each node committed up to 40 batches a second, and as often read whether a collar that had lost an
uplink was escaped, with a replication barrier each time.

With 150,000 collars on three nodes at 2,250 uplinks a second, the two made 117 of the store's 185 commits a second. A batch had 1.7 receipts.
Their statements took 16 µs per uplink, and sending and replaying all WAL 99.

All figures here are from a 32-core machine with a load average between 25 and 120, so times vary twofold, and only counts are exact.

## Design

The owner verifies the tag with the loaded key and assignment. One autocommitted statement stores the receipt if all of these hold:

| Guard | Against |
|---|---|
| The digest of the key equals that of the stored or derived one | A key change, also one that the owner knows of and the database does not |
| The collar and its assignment belong to the owner's ranch | A transfer; a version of another herd |
| The owner's revision is from after the latest restore | The same version number with another fence |
| The row is unlocked, and unchanged since the statement's snapshot | An edit in progress, whose cohort the snapshot would not show |

Every other claim takes the former transaction, and so does a wrong tag, an early activation or a version that is not loaded. The fast path therefore never
refuses anything. Both paths end in the same statement, and a test compares their rows.

## Each change's gain

| Change | Before | After |
|---|---|---|
| One statement, CPU time per receipt in batches of 6: node; primary | 459; 347 µs | 250; 220 µs |
| The same in batches of 60 | 67; 82 µs | 44; 68 µs |
| Batches at most every 100 ms instead of 25 ms: receipts and reads, commits a second for each node | 39 at 750 uplinks a second | 18 at 1,500 |
| The read shares the receipts' statement | 18 | 9 |
| A reused plan for that read | 4.1 µs of planning per uplink | Under 0.05 |
| A group commit of 8 ms with two siblings, instead of 4 ms with one: sending and receiving WAL at 500 commits a second | 0.108 to 0.118 cores | 0.080 to 0.088 |

`python -m benchmarks.receipt_commits` gives the first two rows. A call costs about 0.5 ms on the primary however few rows it has, so the interval
gains more than the statement. Its price is 40 ms more for the average webhook with a receipt. Escapes keep the interval of 25 ms, and no enqueue waits for a commit.

`python -m benchmarks.load.commit_costs` gives the last row, and these, each as the mean of two runs:

| Delay in ms; siblings | WAL cores at 500 commits a second | p50 there, ms | p50 at 60 a second |
|---|---|---|---|
| None | 0.184 | 7.8 | 4.1 |
| 4; 1 | 0.113 | 9.6 | 6.0 |
| 8; 1 | 0.082 | 13.3 | 6.0 |
| **8; 2** | 0.084 | 13.1 | 4.3 |
| 12; 2 | 0.060 | 16.4 | 4.4 |
| 12; 3 | 0.083 | 15.8 | 4.5 |

Twelve milliseconds would save another 1.6 µs per uplink, but an edit waits for several commits in turn.

## Rejected, and wrong guesses

- **Guarding by the collar's revision alone** is shorter, but makes P3 depend on every writer raising it. The explicit guards cost two index lookups.
- **A lock timeout** needs a setting, and so a round trip or a session of its own. `SKIP LOCKED` needs neither, and no locked ranch can delay the batch.
- **A stored function** would choose its own planner settings, but moves the rule into a migration. A session now keeps the settings of its last statement.
- **A pause that grows with a batch's duration** had at most 60 ms, and the longer interval replaced it.
- The first statement joined the inserted rows with the claims. The guards made the planner expect one row, so it compared all pairs: 78 ms for 1,000 receipts, and 30 ms with
  a hash lookup. No test or benchmark had such a batch; reading the plan found it.
- Sharing one queue let reads crowd out receipts, just when an overload has made most uplinks follow a lost one. Receipts now have half of the queue to themselves.
