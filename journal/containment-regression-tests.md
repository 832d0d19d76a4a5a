# The tests of the containment and evidence defects of 0.2.0

A test that was written beside its fix can pass without the fix. Each defect of release 0.2.0 therefore needs a test that fails
there, and because of that defect rather than a missing import. Paths are in `tests/`, and names omit `test_`.

## Status, events and proofs

These tests ran against the source of 0.2.0. Only imports, fixtures and the arguments of `write_backup` and `resolve_escape` were
adapted. No test was missing.

| Defect | File | Test | Result on 0.2.0 |
|---|---|---|---|
| A replay after a rejoin hides an escape | `storage/test_observations.py` | `a_replay_delays_neither_an_escape_nor_its_end[rejoined]` | `contained`, and no event |
| A long replay ends an escape | same | `a_long_replay_does_not_end_an_escape` | `contained` |
| A late escape is lost | same | `each_escape_is_one_event_however_late_its_reports_arrive` | 7 events for 8 escapes |
| Containment outlives its version | same | `containment_belongs_to_its_version_after_a_counter_reset` | `contained` |
| A duplicate after a restore gives `ready` | same | `a_duplicate_from_before_a_restore_confirms_nothing` | The collar has its due fence |
| A report of another version leaves `ready` | same | `a_newer_report_of_another_version_contradicts_the_receipt` | The collar has its due fence |
| A fix at 0,0 or far away is accepted | same | `an_implausible_fix_is_discarded_and_flagged_if_it_recurs` | That fix is the position |
| A proof omits a move that activated offline | `plans/test_incident_proofs.py` | `a_stored_replacement_rules_out_a_withdrawn_move` | No animal has that fence |
| A proof omits escapes | same | `the_page_shows_an_escape_beside_the_road_in_the_readers_language` | The page has no escape |
| A write that waited through a pause is saved | `server/test_takeover.py` | `a_write_that_waited_through_a_pause_is_not_saved` | 201 |
| The host's time zone rules are used | `api/test_command_warnings.py` | `the_time_zone_database_of_the_host_is_not_used` | 06:00 UTC instead of 13:00 |
| A rotation through a clock change is refused | same | `a_rotation_passes_through_a_clock_change_with_a_note` | Refused |
| An import creates ranches in UTC | `api/test_commands.py` | `one_list_creates_ranches_with_their_collars_on_approval` | It succeeds without a time zone |
| A migration with a lower prefix is skipped | `storage/test_migrations.py` | `a_migration_with_a_lower_prefix_is_applied_later` | The last migration runs again instead |

Two further tests of proofs fail on 0.2.0 only because it lacks the fields `possible_from` and `incidents`, so they do not count.

## Containment

These fail on 0.2.0 too, with the fixtures adapted in the same way. Those of regroupings, changed paddocks and animal counts fail because the response lacks the warnings or
counts, which is their defect.

For the test of new firmware, the release's newest firmware got the only form of handover that it has. Its animal is `contained` on the
road instead of `escaped`, and the case without a correction passes. The console's test looked for the warning by its text, because the
release lacks the class `risk`. At both screen sizes the review does not name the road on the way. With the road moved into the paddock
the review names it, but Send is enabled.

The tests of `may_still_switch_count` and of a retired collar also stopped at a missing field, before they reached the wrong
answer, so each defect got a direct test. The first attempt at the count passed on 0.2.0, because its simplified collar had
stored only one move. With the reference collar, the count there is 0 instead of 3.

| Defect | File | Test |
|---|---|---|
| A redraw in mid-rollout loses the handover | `plans/test_collar_handovers.py` | `redraw_in_mid_rollout_holds_every_animal` |
| The correction of a cancelled move unfences | same | `cancelled_move_that_activated_offline_hands_over_back` |
| The same fence without a handover hides the open one | same | `same_fence_without_a_handover_says_that_the_previous_fence_is_still_open` |
| A redraw keeps a road open, with new firmware | `protocol/test_corrections.py` | `only_a_correction_closes_the_land_of_a_fence_that_was_not_entered` |
| The same, with released firmware | `plans/test_warnings.py` | `redraw_warns_that_released_firmware_keeps_the_road_open` |
| A pending move that does not join has no warning | same | `pending_move_across_a_road_is_marked_until_a_corridor_leads_to_it` |
| A cancellation separates two moves | same | `change_that_separates_two_moves_warns_of_the_later_one` |
| An undo or a regrouping has no warning | same | `every_way_into_a_distant_fence_has_the_same_warnings` |
| An undo restores a road | same | `undo_warns_of_a_road_that_was_recorded_meanwhile` |
| A road just outside a fence is ignored | same | `road_near_a_due_fence_marks_the_herd` |
| A road in an open fence is ignored | same | `road_in_an_open_fence_marks_the_herd_until_that_fence_closes` |
| A changed paddock leaves its moves unmarked | same | `redrawn_or_deleted_paddock_marks_its_moves_until_they_are_updated` |
| A release misses a retired collar | same | `release_removes_the_fence_of_a_retired_collar_that_reports` |
| A suspended plan is dropped silently | same | `fencing_a_released_herd_names_its_suspended_moves` |
| Commands hide warnings | `api/test_command_warnings.py` | `plan_commands_print_the_worst_warning_first` |
| The console sends without confirmation | `console/test_warnings.py` | `move_across_a_road_cannot_be_sent_until_its_risks_are_accepted` |
| A herd in its old paddock counts as inside | `plans/test_animal_counts.py` | `counts_follow_the_animals_through_a_handover` |
| An unfenced animal raises no event | same | `animal_that_an_unannounced_move_unfences_raises_one_event_at_once` |
| Collars that may still switch are not counted | same | `collars_may_still_switch_to_the_cancelled_first_of_two_stored_moves` |
