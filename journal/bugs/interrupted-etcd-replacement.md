# etcd never regained its quorum after an interrupted replacement

An independent tester cut the power while a restarted etcd member was being replaced, and emptied another member's disk.
Two members then logged "the disk is empty" forever, although the third had every commit.

## Cause

A replacement gives up the member's log. The start check could not tell that state from a lost disk, so it counted two. The
member's removal and its new registration were two further windows, in which its old log was useless but looked valid.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Join as a learner | The other two are then the only voters, and one of them has the empty disk. |
| Start again from `data.replaced` | Its id has been removed, and the others refuse it. |
| `--force-new-cluster` on the longest log | It drops the entries after its own commit index, which the cluster may have committed. |
| Record the replacement before its first step | Chosen. |

## Fix

The stopped member first commits a write through the other two, which proves that both have the whole log. It then writes a
marker, and only then gives up its log and its id. Until its new log has passed that write, it reports that it is joining.

Every commit is then on both other disks, so the longer of their logs is complete. That member starts first. The other votes
for it under the id that it lists, with an empty log if its own belongs to a removed id. etcd joins only with an exact member
list, so there are also configuration files without each other member.

## Limits

`cuesta deploy resume` works with the joining member and one other, once that other has applied the new registration. In the
few milliseconds before, it knows only the lost machine as a second voter. The first test of the resumption hit that window.
The third machine must then answer, with any disk.

`test_cold_start_during_a_replacement_keeps_all_commits` in `tests/cluster/test_etcd_rejoin.py` interrupts each step, with four
kinds of disk.
