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

That refused an urgent edit that kept 60 moves for four minutes, so a counter may now run 20,000 ahead of the ceiling, and
urgent edits are never limited. A restore over the same database continues above what it had issued. The gap that remains
is a second restore into a new database before the ceiling has caught up. Status stays true then, because a tag covers
its fence. Withholding versions from delivery until the ceiling passes them would close the gap, but would delay the
next herd's urgent fence instead, so it was not built.

## Collars that hold a lost version

At first such a collar was only flagged. It was shown and counted as `synced` at a fence that it did not enforce, and
a lost scheduled move was not flagged before it activated.

| Option | Result |
|---|---|
| Reissue the backup's fence when a collar reports a lost version | Built, then removed as unsafe. The wrong guess was that convergence matters most. The herd has moved since the backup, and a collar does not contain an animal that is outside its fence, so the reissue left cattle unfenced and showed them as `synced`. Only a farmer knows the right fence. |
| End `synced` on any unknown version | Not built. The report cannot be verified, so one forged uplink would break P3. |
| Add a status value | Not built. Every client would have to handle it, and the flag already names the cause. |
| Show `pending` if the reported version is above `desired_version` and at most the restore's version floor | Chosen. |

The rule is one condition in the view `collar_states`, on the collar's latest contact. The floor is 0 without a restore,
and a farmer's next edit is above it, so in both cases no report can end `synced`. Between a restore and that edit a
forged report can, until the collar's next real one. Delivery needed no change: it already skips assignments at or
below the version that a collar reports.

## A new database under collars that hold versions

Without a backup, versions started at 1 again, and every collar ignored them.

| Option | Result |
|---|---|
| Start every new database at the ceiling | Not built. Every installation would pay the extra header byte. |
| Take any reported version | Not built. One forged uplink exhausts the counter. |
| Take a reported version only from a collar without a valid receipt, up to a ceiling that is common to all installations | Chosen. |

The ceiling therefore counts from 2026 instead of the installation's first start, and every restore now costs the extra
byte. A forger can still raise one ranch to the ceiling while it has a collar without a receipt; that costs the same byte,
and leaves the ranch as after a restore. A saved fence is reissued only when a later uplink reports such a version too,
so a single forged acknowledgement still changes no status. A collar with only scheduled moves keeps its foreign fence
until the first of them: the usual reissue would have sent it a removal.

## A second restore within the burst

The burst of 20,000 versions was first left as a documented limit: wait before restoring into yet another database. The promise
check showed the cost. After one 120-move plan and a second restore a minute later, an edit and the emergency release got versions
below the collar's, and were ignored for good. No stateless rule can prevent that, because the second database cannot know what the
first issued. The rule for a new database now applies after every restore: a collar with no receipt since then raises its ranch's
counter to the version that it reports, and only what a farmer has chosen since is issued again. A version number can therefore
have meant another fence in a lost database. Tags cover the fence, so that never confirms anything.

Each restore now also [leaves a record](bugs/lost-restored-database.md), so this rule is needed only where that is lost too.
