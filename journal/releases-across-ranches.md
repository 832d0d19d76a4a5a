# Releasing a fire's path across ranches

The staff had to release each ranch by itself, and could not release single herds. The new request had three requirements that
pull against each other: once it is answered it must survive any crash, a locked ranch must delay no other, and it must neither
defeat nor be defeated by an edit in between. [The reference](../docs/reference/releases.md) has the resulting rules.

## Saving and applying

| Option | Result |
|---|---|
| One transaction that releases all ranches | Rejected without a trial. It waits for the slowest lock while it holds all others, and receipts wait for those. At 16 ms a ranch, 7,000 take two minutes in one process. |
| One transaction for each ranch, all within the request | Rejected without a trial. A crash leaves a part, and a locked ranch forces a choice between waiting and lying. |
| **One transaction that writes a task for each ranch, which any process applies** | Chosen. `release_tasks` has no foreign key to `ranches`, so saving takes no ranch's lock. |

Each node's urgent worker runs two passes. The first takes free ranches with `SKIP LOCKED`, so the nodes share the work without
coordination. The second waits for locked ones, and preempts their holders. An advisory lock lets only one transaction of the cluster
wait for each.

A task alone would let a farmer's edit slip between the answer and the release, which would then silently remove the newer fence.
So `lock_plans` applies a ranch's tasks before any change of its plans, and a read of the API tries to. The order that a farmer
sees is then the order of the answers. The check is one `EXISTS` in a statement that the lock already ran.

## Selecting without locks

The selection reads a snapshot, and the task records the ranch's revision. If that has changed when the task is applied, the ranch's herds are
selected again under its lock.

- The first version inferred which herds were new from the ranch's changes. `cuesta prune` can delete those, so a task now stores the keys
  of the herds that it did not select.
- The first version compared the area only with due fences, and with those that lagging collars hold. A test with two overlapping releases failed: the second
  did not select a herd that the first had freed, so undoing the first fenced it in the second fire. Suspended fences now count.
- The fence that a collar holds was looked up by its version in its present ranch. A larger search of the model found that a transferred collar's
  version belongs to its former ranch, so a herd was selected for another herd's fence.
- Last positions are found by one pass over `contacts` with a bounding box. An index on positions would end the heap-only update of every
  contact, all year, for a request that is made a few times.
- A herd without a recent position could be released to be safe. But a dead gateway 100 km from the fire would then put cattle on a road.
  It is listed instead, and the list is recomputed at each read.

## The hazard

A copy in each ranch's map would need each ranch's lock, and would miss a ranch that draws its first fence there later. The hazard is
stored once, and assessments add it to every map. `MAP_REVISION` includes it, so that caches notice.

## Restores

A backup can hold a task that was pending, and has since been applied and undone. Applying it again a week later would free a herd for no
reason, while dropping it in the middle of a fire would be worse. A release is applied if the restore came within an hour of it. An undo never is,
because it fences animals. Both failures are listed, and can be repeated.

## The whole fleet at once

[The figures](../docs/performance.md#releases-across-ranches) show that saving is fast, and that applying and answering are not. With 101 ranches
and 42,000 collars on two nodes, the request was saved in 0.2 s and answered in 1.6, which hid two costs:

- The answer counts the fenced collars of all its herds, after its wait of 3 s. With 417,000 collars, that read took another 2.9 s. The count looked up a cohort for
  each collar, and now compares with an array for each herd. That change is not measured at this size.
- A read of the progress took 21 s with 7,000 ranches. The nodes were refusing webhooks in that phase, and in that state they also limit API reads, among which this
  one has no priority. That is a guess, which no log was kept to confirm. That read is now never shed. With 7,000 ranches, 210,000 collars and no overload, it took 1.5 s.

An answer that returned once the request is saved, without counts, would take 1.1 s for 1,000 ranches. It waits so that, for the usual few ranches, it can say
that all are applied.

The model-based test with these releases failed for one of 60 seeds, through a defect that needs no release. A node wrote a contact after a restore
had lost its collar. When the collar was registered again, that contact hid the unknown time before its first report.

## One large ranch

A release read every collar's contact, to work out which fences it could hold. For a collar that has confirmed its only version, no contact
changes the answer, so `release_holdings.py` skips it. A differential test compares that with the full path.

| In process, at a load average of 35 to 45 | Before | After |
|---|---|---|
| 440 collars | 22 to 26 ms | 16 ms, of which 7 are Python |
| 55,000 collars | 1.3 to 1.7 s | 1.14 to 1.29 s |

Of the remainder, the update of the collars takes 0.4 s, Python 0.5, and loading the plans and writing the edits 0.2. The response has
2.6 MB, and takes another 0.2 s. Through the API the release takes 1.4 s, so **the target of 1 s is missed**. No function dominates the profile.
