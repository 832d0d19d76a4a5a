# Testing the specification with a C collar

## Problem

With only the protocol 1 vectors, 24 of 28 defective collars passed. `cuesta collar test` replaces them, but it compares with the
reference collar, so it shows neither that the specification is sufficient nor that its own cases are.

## Method

A model that had not read the reference collar, the conformance cases or the decoder wrote `tests/c_collar/` from `docs/firmware/protocol.md`,
`docs/firmware/collar-test.md` and the vectors. It wrote all 177 defects, and assigned each a capability set, before the first run.

## Gaps in the specification

The collar passed on its first run with five capability sets, and then with each optional capability alone. No answer came from a
test failure. These points needed a guess:

| Question | Guess |
|---|---|
| Is a protocol 1 collar's maximum downlink 51 or 242 bytes? It depended on a backend setting. | Both were built, and both passed |
| Can `MAX_BYTES` exceed 51? | Yes; cap it |
| Is a fragment of version 0 malformed? | No; rule 2 applies |
| Is activation time 0 the same as none? Their tags are equal. | No; it needs valid time |
| Do a due notice's index, count and `is_raw` matter? | No |
| What does a due notice for a version that is not held do? | It fails as a body, with state 3 |
| Does a delta shape of no rings have a fingerprint, kx and ky? | Yes |
| Does an announcement count as the last protocol 2 report? | Yes |
| Is the due flag sent without an activation time? | No |
| Does a failure state expire, or block lower versions? | Neither |

The two pages now cover each point, and explain the vectors' different names for states.

## Gaps in the conformance cases

On the first run, with seed 0, 149 defects failed and 28 survived. The five that motivated the test all failed: ignored exclusion zones,
a bounding box, an unchecked removal, mixed versions and a cancelled move that is kept.

| Missing input | Survivors |
|---|---|
| A CMAC message of whole blocks, such as a handover to a fence of two rings and an odd corner count | `cmac_uses_wrong_subkey_for_full_block` |
| Valid but unusual encodings | `rejects_overlong_version`, `limits_rice_quotient_to_31`, `limits_body_to_255_bytes` |
| A malformed message with the checksum that a lenient decoder computes | `skips_point_longitude_check`, `skips_point_latitude_check`, `skips_offset_latitude_check`, `accepts_reserved_handover_kind`, `accepts_reserved_fence_kind`, `accepts_version_overflow`, `accepts_time_overflow`, `accepts_due_notice_with_trailing_bytes` |
| A fragment that replaces a different one | `keeps_first_duplicate_fragment` |
| Loss of valid time, a clock step, a long wait | `uses_invalid_clock`, `treats_time_zero_as_absent`, `failure_state_expires`, `timer_follows_clock` (protocol 1 only) |
| Geometry at its limits | `tests_only_eight_rings`, `cross_product_in_float`, `compares_fences_by_fingerprint` |
| A plan at its size limit | `plan_size_counts_due_moves`, `rejected_plan_changes_library` |
| Consecutive activations with handovers | `new_fence_inherits_armed_zones`, `handover_end_keeps_armed_zones`, `margin_tests_only_first_open_fence`, `equal_fence_ends_runs` |
| Report state across a reboot or a change of size limit | `reboot_keeps_hint`, `partial_report_keeps_tag_counter` |

New cases detect 26 of them. For the other two the specification changed instead: the backend never sends activation time 0, so
`treats_time_zero_as_absent` was deleted; and protocol 1 may measure durations on its clock, so `timer_follows_clock` is tested with protocol 2.

### Second set

Those cases were written for known survivors, so 22 new defects were then planted, aimed at edge cases. Ten survived:
`decodes_rice_in_32_bits`, `rejects_delta_in_raw_transfer`, `rejects_delta_without_rings`, `takes_hint_of_ignored_fragment`,
`equality_ignores_ring_sizes`, `lookup_prefers_earliest_entry`, `bridges_gap_only_to_first_open_fence`, `reboot_keeps_one_open_fence`,
`reboot_loses_zones_of_open_fence` and `reboot_keeps_tag_counter`.

With cases for these too, all 198 defects fail with seed 0. The survival rate did not fall between the sets, so a third would
probably find more gaps.

### Later rules

The same method, with another model that had not read the reference collar, added two rules. The C collar passed at its first run each time, and the
conformance cases, written independently of the defects, detected all of them.

| Rule | New defects | Guesses, now specified |
|---|---|---|
| [Tolerance during a handover](handover-stimuli.md) | 13 | A fix from before the activation counts as the preceding one, and so does an invalid fix |
| Low-power hint, which replaced doubling and its 3 defects | 7 | None |

That makes 215 defects. The reference collar produced the protocol 2 vectors, and the C collar reproduces their steps. Before the low-power hint, it also
passed seeds 1 to 12 as a protocol 1 collar and with Cuesta's capabilities.

### Corrections and groups

A third model added both capabilities from the three pages alone, with 115 new defects, before it read the reference collar or the cases.
The C collar passed at its first run, with all capabilities (`560cff`) and with only these two (`084cc3`). These points needed a guess.
Each guess was right, and the pages now state it.

| Question | Guess |
|---|---|
| Are `phase` and the window parameters in milliseconds in the formulas? | Yes |
| How do `mod`, `>>` and XOR bind, and how wide is the arithmetic of `jitter`? | As in C; it overflows a signed 32-bit integer |
| Is the "last fragment" of the state table the latest received, or the one with the last index? | The held one with the last index |
| Does a group checksum cover member bits above `member_count`? | Yes, as received |
| Do bursts need the capability of slotted uplinks? | No |
| Does `max_version` limit unicast fragments? | No |
| Does a membership change the replies to `interval` and `slot`? | No |
| Does `burst` list windows that would be skipped, and is a frame that rule 3 ignores `named`? | Yes to both |

With seed 0, 90 defects failed and 25 survived. That is the rate of the earlier sets, although the cases were written with the rules.

| Missing input | Survivors |
|---|---|
| A set-up with a valid tag and a wrong length, an empty one with a wrong tag, or one with an unusual header | `treats_short_setup_as_empty`, `accepts_setup_with_trailing_bytes`, `skips_empty_setup_tag_check`, `accepts_setup_of_any_version`, `setup_needs_single_fragment` |
| A set-up after a failure, or to a collar without groups | `setup_keeps_failure_state`, `accepts_unsupported_setup` |
| Group fragment headers at their limits | `group_version_wraps`, `group_fragment_is_never_raw`, `rejects_higher_member_bits`, `clears_higher_member_bits`, `skips_group_fragment_index_check` |
| The latest phase and the longest burst | `rejects_phase_of_2999`, `skips_burst_in_progress` |
| A membership together with another feature | `ignores_due_notice_in_group_frame`, `max_version_limits_unicast`, `next_uplink_overrides_burst`, `member_reports_no_open_fences` |
| A correction's margins, to the unit | `correction_margin_too_large`, `correction_margin_applies_to_every_edge`, `correction_zone_margin_off_by_one` |
| A correction after a run has started or armed a zone | `correction_needs_permitted_position`, `correction_disarms_near_zone`, `correction_loses_zones_of_open_fence`, `correction_ends_runs` |

New cases detect all 25. `accepts_reserved_handover_kind` was deleted, because that value now introduces a set, which makes 329 defects.
The reference collar produced the group vectors, and the C collar reproduces them. The rules for opening and skipping group windows have
no planted defects, because the line protocol cannot observe them.

### Protocol 3 and signed groups

A fourth model replaced the shared-key groups with protocol 3 from the specification alone, and planted 249 defects, before it read the reference
collar or the cases. 53 defects went with the deleted code. At its first run the C collar reproduced the vectors, passed every case without groups, and
failed one case with groups. Reading the reference collar afterwards showed three more differences, which no case exposed.

| Difference | Found by | Wrong | Change |
|---|---|---|---|
| A command with tags that does not name this member: malformed, or finished? | `group_commands` | The specification, which stated the rule twice | Only step 3 of processing has it |
| Does a fix without a report set the area? | Reading | The specification was silent | It does not; new case |
| Does a failed group transfer expire? | Reading | The specification | Only its two reports end it |
| A whole report of a collar without a move moved the receipt fields in the queue, although it had none | Reading | The reference collar | Fixed; new case |

Six guesses were right, and the pages now state them: a release ends an escape without a valid fix; a message's padding has any value; a malformed body
does not make its message malformed; a command of a wrong kind or length fails in step 3; a hint of 300 s counts as the idle interval; and a repeated
receipt leaves the transmit power alone.

With seed 0, 20 of the 249 survived. Seven of them let an attacker change a collar, because the cases tested tags and replays with the settings
command and the collar key alone, and forged signatures with fence bodies and commands alone.

| Missing input | Survivors |
|---|---|
| A wrong tag or a replay for each kind of command, and a wrong first tag byte | `skips_membership_tag`, `skips_tag_of_command_to_leave`, `skips_public_key_tag`, `accepts_replayed_membership`, `accepts_replayed_public_key`, `ignores_first_command_tag_byte` |
| A move list with a forged signature | `skips_move_list_signature` |
| A new collar key during an escape, or before a loss of flash | `collar_key_clears_escape_count`, `collar_key_clears_highest_version` |
| A finish that is wrong but has a valid checksum, or whose body is at a limit | `accepts_finish_with_trailing_bytes`, `skips_finish_marker_check`, `finish_ignores_version`, `finish_ignores_encoding`, `finish_needs_membership_in_message`, `body_needs_a_further_byte` |
| Unusual lengths and encodings | `treats_short_membership_as_none`, `rejects_overlong_small_version` |
| An escape during a group transfer; a small acknowledgement without a move | `group_progress_hides_escape`, `sends_receipt_of_version_zero` |

Eight new cases and two new inputs detect these 19. `details_stop_at_first_misfit` was deleted: the details' sizes never fall with their id, so it was no defect. With one defect
each for the area rule and the credit rule below, that makes 526. No case reaches the last epoch or the wrap of a stimulus count, so they have no defects.

A wrong guess: the first run of the suite seemed to detect every defect. The replay stops at the baseline's first failure, which then counted for each defect. Now a
defect's test fails if the collar without it fails a case.

#### Review of the design

The attacker has one collar's secrets, and so its group key, and any recorded frames. The review was on paper, except for the first row.

| Attack | Result |
|---|---|
| Set the finished id with an unverified message of a held version, and prompt after every uplink | **Worked.** The repeat counter ignored the credit, so at 11 bytes a member sent only untagged receipts, and the enforcement every 600 s: 0 positions in 100 reports. A receipt is now repeated only with credit: 50 in 100. |
| Give a fence, a release, a setting or a membership | No way found. Each needs a signature over the membership id, the members and the decoded content, or the victim's own tag. |
| Replay a signed move that a newer one has superseded | Works while the member holds neither that version nor a newer one, also after a loss of flash. The backend then delivers the newer one. |
| Set the finished id to the true message's id | The member ignores that message for 1,800 s and reports no failure. It equals jamming the group windows, and unicast is unaffected. |
| Poison the body that a unicast finish completes | One checksum failure; the backend then sends the whole body. |
| Hide an escape | No group frame outranks a changed escape count. No change of the escape count alone keeps the status digest (all 255 differences were computed). |
| Drain the battery | Reports at most double. Reception has no budget: an ignored frame leaves the later windows open, so a transmitter, even without a key, can fill up to 4 windows per uplink. |
| Learn another group's key from a signed command | Works by design, so the backend must not move members that way after a theft. It sends no signed commands today. |

## Running the defects in the test suite

All times are from a busy machine, so only CPU time is given.

| Option | CPU time |
|---|---|
| `run_cases` for each defect, up to its first failed case | 188 s |
| Record the cases once per capability set; replay them whole, without and with each defect | 83 s, with the same 28 survivors |
| Replay up to the first wrong reply, with a table-driven CRC and six capability sets instead of nine. Chosen. | 35 s |

With protocol 3, the whole module takes 88 s for 526 defects and nine capability sets, conformance runs included. It writes each set's commands
to a file once, and replays the short cases first.

The five motivating defects also go through `run_cases`, which covers the runner's own comparison.
