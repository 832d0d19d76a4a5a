# A reload forgot the owner's latest uplinks

**Found by** `tests/system/test_chaos.py`, on a loaded machine: the final replay of all webhooks enqueued a downlink for two collars, which breaks P3.
Both were in a cell that had moved eight seconds before the end of the run.

**Cause.** A complete load replaces a ranch's reconciler with one built from the database. The contacts of the last half second were written only
afterwards, so the new reconciler lacked their uplink order, and took a copy of such an uplink for a new one. A new owner loads a second time once the
former owner has written its last contacts, so this followed ordinary moves of a cell. A trace of six runs showed such copies in three, with no failure of the
test: a downlink is enqueued only if the collar awaits one. The load is the same in release 0.4.1.

**Wrong guesses.** The new challenge after a takeover was suspected first, and then an enqueue that was still in flight when the replay began.

**Fix.** An active ranch's contacts are written before its complete load reads them. Copying the order from the old reconciler was rejected. It would
undo a clock correction, and a repeated webhook of an escape that is not yet committed would succeed as a duplicate.

**Cost and limit.** A complete load takes one more write, for which it waits up to 0.5 s. If that write fails or takes longer, the load goes on as before,
because a release must not wait for it. A copy of one of those uplinks can then still be answered once more.

**Test.** `tests/storage/test_complete_loads.py`.
