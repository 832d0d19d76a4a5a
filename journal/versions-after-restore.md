# Advancing versions after a restore

## Problem

A restore forgets the versions issued since the backup, but collars still hold them. A collar ignores a version at
or below its own, so reusing one leaves it on the wrong fence. Versions have 28 bits.

## Options

These were compared by reasoning; only the last was built.

| Option | Failure |
|---|---|
| Add a large constant | Restoring the same backup twice gives the same versions twice. |
| Count restores in the backup file | A copy of the file has the old count. |
| Add a rate times the backup's age, without enforcing the rate | A burst of edits between two restores overtakes it. A ranch created after the backup has no counter to advance. |
| Take the highest version that collars report | Reports of unknown versions cannot be verified, so one forged uplink exhausts the counter. Silent collars report nothing. |
| Enforce a ceiling that grows with time, and restore to that ceiling | Chosen. It needs only a correct clock. |

## Cost

The ceiling starts at 500,000 and gains one version every 4 s, which lasts 34 years. Counters start at 0, so it has
no effect in normal use. After a restore a counter is at the ceiling, and a ranch gets 15 versions a minute until
unused ones accumulate: 45 herds take 3 minutes. No allowance for a burst is possible, because a second restore a
moment later could not know whether it was used. From about 25 days after installation, a restore also takes versions
above 2**20, which costs one header byte per fragment.
