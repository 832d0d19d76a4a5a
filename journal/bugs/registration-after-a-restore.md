# Registering a collar again after a restore gave it the backup's fence

**Found by** an independent tester. A herd moved after the backup, and a collar was then registered, replaced or transferred into it. When
the operator repeated that after the restore, the collar left the herd's real paddock for the backup's, without a warning.

**Cause.** A collar that `changes.fences` lists counted as one whose fence a farmer had chosen, although a registration cannot say what it
held before. A collar that was registered after the restore was never awaited.

**Fix.** While its due move is from the backup, a collar that enters service gets it only once its reports show no lost version, like the
herd's [other collars](../collars-after-a-restore.md). Limiting this to the collars that `after-restore` lists would have missed every restore
into an empty database.

**Cost.** In such a herd, a new collar gets its first fence only after it has reported its active and its stored version. A second-hand
one is flagged `unknown_version`, and needs an edit.

**Test.** `test_a_collar_that_enters_service_gets_the_restored_fence_only_without_a_later_one`. The model no longer counts an entry into
service as a farmer's choice.
