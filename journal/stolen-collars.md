# Does a stolen collar cost only time?

Groups were off by default because one stolen collar could give its herd a false fence. Signed messages are meant to end that, and unit tests
of the reference collar cannot show what an attack does to a rollout. So the simulator has thieves.

## How the thief is modelled

| Question | Chosen | Rejected |
|---|---|---|
| How do its frames reach a member? | Through the simulated air, at a collar's power, with real session keys. They collide with the gateway's frames, and either can be captured. | Passing payloads straight to the firmware would not test the stack's counters, and would hide the main cost, which is jamming. |
| What does it know? | The original's present membership and versions, and every frame of the backend for its group. | A snapshot at time 0. It knows less than a real thief, who can decrypt the original's later commands. Without a warm-up it would never have a group. |
| Does it attack the original? | No. Its own tag is left out of its tagged messages. | That attack works by design. The highest version would leave the original unconfirmed for ever, and fail every run for a known reason. |
| Who is stolen? | `plan_edits` draws them, and attaches them to each herd's first edit. | Drawing by cell cannot give an exact count for the fleet. |

It does not jam RX1 and RX2. A jammer needs no stolen key, and no protocol helps against it.

## Results

[Later work](last-collars.md#stolen-collars) made attacked members disperse, and compared each herd on a cluster.

`dawn` with 50 stolen collars, seed 211, `warmup_s = 7200`, in process at commit 746427b4. Only the 38 cells with a thief were run. Every enforced
version and geometry was compared with the edits. Latencies are p50 / p99 / last, in minutes.

| | With thieves | Protocol 2 by unicast, no thieves |
|---|---|---|
| The 47 herds with a thief | 5.0 / 26.9 / 41.9 | 9.2 / 46.6 / 61.5 |
| The other herds of those cells | 4.4 / 23.3 / 34.9 | 8.1 / 38.8 / 55.2 |

Members accepted 39,667 forged frames as valid LoRaWAN, and none enforced a false fence. In each of the 47 herds the last collar confirmed
no later than by unicast. In one herd the p99 was later.

**Wrong guess.** We expected a thief to cost only its own group. The other herds' p99 rose from about 7 to 23 minutes. The probable cause is that the attacked
group's unicast takes the gateway's frames from its neighbours' groups.

With `verify_signature` patched to accept everything, one thief gives all five other members of a test group a false fence, and the checker reports each under P2.
The first version of the coverage test found no false fence under a reused signature. Its victim was not named in the recorded message, so it ignored
those forgeries before any check. The test now has a named and an unnamed victim.
