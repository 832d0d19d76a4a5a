# A full disk on the primary stopped all writes

An independent tester filled only the primary's disk. A release got 503 for all 120 s of the test, although both standbys had space.

## Cause

After its first gigabyte, PostgreSQL writes WAL into recycled segments, which needs no space. Only the extension of a table fails, and
that is an error of one statement. Patroni's check and the [probe for hung disks](bugs/hung-primary-disk.md) both passed. A young cluster
hides this, because its WAL is sparse: there the server panics, and fails over.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| A reserve file that is deleted when the disk fills | A growing log takes the reserve within seconds. |
| The standbys' probe also writes a file | It replaces the primary, but can promote a standby that is full too, and shows nothing to the operator. |
| A node with a full disk stops | With three full disks, it also ends the reads that still work. A local cluster has all three on one disk. |
| Patroni's switchover, or its tags `nosync` and `nofailover` | The first begins with a checkpoint, and the tags are in a file. Both need the full disk. |
| Each machine reports its free space, and a full one withdraws if the other two can work alone | Chosen. |

## Design

Each maintenance service keeps a session on the primary, and puts its free space and its etcd member's health into `application_name`.
That channel needs no disk and no etcd, and a backend node can read it for its metrics. A small write precedes each measurement, so
a lack of inodes or of quota counts as no space.

Below 32 MiB, a node checks that both others replicate and have 64 MiB. A primary then gives its lease to a synchronous standby. A
standby ends its replication, and gets no [permit](memory-snapshots.md) until it has space. It would otherwise stay electable, and
a promotion that fails leaves no node that Patroni may elect. Otherwise nothing moves, because one node alone cannot commit.

Reading Patroni's source and the scripts showed four more faults of this kind:

- A rewind on a full disk fails, Patroni then deletes the data, and repeats the copy every second. Both scripts now wait for space.
- Patroni remembers a setting as written although the write of `postgresql.conf` has failed. It is now reloaded when space returns.
- The recovery commands loaded their TLS key through a temporary file, so none could start. The file is now in memory.
- Each failed start of etcd left a temporary file.

## Result and limits

In the tester's script, a standby accepted writes about 3 s after the disk was full; one run on a busy machine. Two full disks of three stop the writes that
need space. A node whose own WAL fills its disk waits for an operator, whom `CuestaStoreDiskLow` has called before.

`tests/reproductions/test_full_disks.py` fills each machine's tmpfs in turn, and all three, under edits and uplinks, with sparse and with
allocated WAL. It also exhausts the primary's inodes.
