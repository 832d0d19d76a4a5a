# Assumed airtime is a class of its own

**Found by** independent testers, on real processes with mocks that follow the servers' source.

**How it showed.** Each patch of the accounting had traded an excess for a blocked release, or the reverse.

| Symptom | Now |
|---|---|
| After a restart, a full neighbouring gateway delayed a release for an hour. | The gateways that ChirpStack uses or skips for a ranch are stored. A release trusts the better gateway until it is seen to be skipped. |
| The Things Stack's reported frames were uncharged (48.8 s of 36 s), because charging them had blocked releases. | An empty frame on the likeliest route is spent, and the rest is assumed. |
| A restart forgot the answers to another tenant's devices (42.8 s), and half of the unread ones. | A failed read makes its charge durable at once. |
| A release lifted the limit for every fence on its gateways, for a minute. | The exception belongs to the release's own reservation. |
| After a restore, a gateway without statistics sent no release for 82 minutes. | The lost allowance is assumed. |
| After a restore, other services' frames counted only as long as a fragment, and P7 had been weakened to allow that. | A fence counts them at their longest, unless the log has their length. |
| A crashed node's lease stayed charged for 82 minutes. | Once expired it is assumed, so statistics free it after 12. |
| A lost `txack` left every gateway charged. | The device's frame log names the one that sent. |
| A failover let a gateway send one SF12 fragment. | The lease covers three. |

**Cause.** The database had one kind of charge. A worst case was therefore either left out of it, and lost, or saved as a fact that nothing could refund.

**Design.** Each process stores its spent and its assumed charges. Any node can bound the assumed ones of all processes by the gateway's own records, so no
refund needs the process that made the charge. Leases divide only what the spent charges leave. Each node deducts the assumed ones when it pays, which is safe
because the later of two grants includes the earlier lease.

## Wrong guesses

A reviewer tried the first version on ChirpStack 4.20.2, and found these defects.

- **The counts by data rate are not frame counts.** The server adds 1 for each statistics message. The remaining frames counted as SF12, so 56 frames at SF7 blocked a release. Both of
  our models shared the mistake. The counts are now lower bounds, and an unused rate is ruled out. The log now also helps if it is short, and with a broker, whose frames use only one sub-band.
- **A `txack` never comes to a ranch that is blocked.** A new or upgraded ranch had no known sender, so a full distant gateway stopped its fences. A node now asks the API whether the gateway
  is private. Trusting the better gateway, as a release does, would have brought back the excess beside a private one.
- **Statistics were taken to be at most 60 s old.** With an interval of 300 s they cancelled frames that had been sent (50.3 s). The gateway's `last_seen_at` now limits what they cover,
  no logged frame can be disproved, and `check` reports late statistics.
- **Half of an allowance for recent assumptions** stopped a release at 10.4 s beside 60 unanswered sensors. A release now scales them by the share of the earlier ones that the records confirm.
  Beside a complete log, they now [count in full](bugs/release-discounted-answers.md).
- **`check` called a new gateway's short log good**, although it shows nothing about the limit. Its status is now `unknown`.

## What has no fix

Take a gateway without readable records, and 14 uplinks at SF12 of devices whose counters cannot be read. In one history none was answered. In the other, each got
MAC commands, and the allowance is spent. Every webhook and response is equal. A release must be sent in the first, and breaks the law in the second. The same
pair exists after [a restore](bugs/airtime-after-restore.md), and behind The Things Stack without enforcement, whose events name no gateway. With statistics but no log,
the two histories have equally many frames, of different lengths or data rates. With another tenant's private gateway, they differ in which gateway will send the first frame.

Animals that cannot be released are the greater harm, so the release is sent, and `check` fails for each of these networks. Fences always wait.

One case remains with a passing check. ChirpStack draws among all gateways with 10 dB of margin. If one of those is really full, no item can be enqueued, although another is idle.

## Options that were not chosen

| Option | Assessment |
|---|---|
| A release counts assumptions as half of an allowance | A gateway that is half used then blocks it. |
| Statistics also refund the backend's own reservations | The bridge counts a frame by its acknowledgement, so a lost one would hide a frame. |
| Lease all that a failover can need | A crash looks like a failover, and would block the gateway for 11 minutes. Hence the quarter. |

**Cost.** Two nullable columns for charges and one for links. A busy gateway with assumptions costs a `GetMetrics` every 30 s, and a log read every 90 s to 10 minutes.
After a restore without a long log, fences wait longer on a gateway that has sent many fast frames. A crash during a slow rollout loses a larger lease.

**Tests.** `test_only_a_release_disregards_assumed_airtime_and_only_without_records` and its neighbours in `tests/storage/test_airtime.py`,
`tests/reconciler/test_other_downlinks.py`, `tests/integrations/test_records_check.py`, and `tests/reproductions/test_assumed_airtime.py`.
