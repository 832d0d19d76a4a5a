# Does each fix of a bug of 0.4.2 have a test?

A passing test does not show that it would fail without its fix. Running today's tests on 0.4.2 shows nothing either, since most
fail there on a missing field or import. So each fix was undone in today's code, one at a time, and its test was run.

| Bug | What was undone | Test that then fails |
|---|---|---|
| A lost phone kept another ranch | Names compare without accents; the other ranch is told | `tests/api/test_identities.py` |
| A manager became another person | The question whom an invitation is for | The same |
| Two namesakes were one person | A new id for each invitation | The same |
| Signing out, ended invitations, the last owner | Each of the three | The same |
| A retired collar's position | Its omission from the contact | `tests/reproductions/test_release_records_retired_collar_position.py` |
| An all-clear after a replacement | The unknown period; the truncated escape | `tests/plans/test_proof_identities.py`, `tests/console/test_printed_proof.py` |
| An untagged animal lost its history | Its earlier collars | `tests/plans/test_proof_identities.py` |
| A renamed herd, and a reused name | `renamed`; selection by key | The same |
| A history's and a printed proof's fences | Their end, order and colours | `tests/console/test_printed_proof.py` |
| A review said that all animals stay held | The further warning codes | **None.** `tests/console/test_moves.py` now has one. |
| An animal to find was in no list | Its readiness | `tests/api/test_readiness.py` |
| Only 100 animals were listed | **Show more** | `tests/console/test_animals.py` |
| The staff's search missed ear tags | Punctuation; former tags | `tests/api/test_cooperative.py` |
| Reads ignored parameters | Their check | `tests/api/test_bad_input.py` |
| A foreign proof was "not valid" | The untrusted key's error | `tests/api/test_commands.py` |
| A slow read blamed the database | The barrier | `tests/api/test_dawn.py`. The fix [was partial](bugs/failures-under-another-cause.md). |
| Held alerts were discarded | The confirmation | `tests/notifications/test_recipients.py` |
| Idle streams were cut | The heartbeat | `tests/reproductions/test_idle_event_stream_is_cut.py` |
| A full disk stopped writes | The withdrawal | `tests/reproductions/test_full_disks.py` |
| An empty `postmaster.pid` | Its removal, with and without Patroni | `tests/reproductions/test_damaged_file_keeps_server_down.py` |
| etcd's space alarm | Its clearing | `tests/reproductions/test_etcd_space_alarm_stops_writes.py` |
| The count of standbys flapped | The lag's minimum duration | `tests/cluster/test_slow_standby.py` |
| Logs in JSON; DevEUIs in events | The redirection; the ear tag | `tests/api/test_commands.py` |
| The benchmark looped | The case of no further ranch | `tests/bench/test_bench.py` |
| A herd column named `Group` | That name | `tests/geometry/test_collar_lists.py` |

On commit a51e839b, the three original reproductions of the store's faults passed. So did the five cases of `test_full_disks.py`, which fill each
disk in turn and all of them under load, and the access sequences of the fresh seeds 5000 to 5199, with 80 steps each.
