# A reload forgot the owner's latest uplinks

**Found by** `tests/system/test_chaos.py`, on a loaded machine: the final replay of all webhooks enqueued a downlink for two collars, which breaks P3.
Both were in a cell that had moved eight seconds before the end of the run.

**Cause.** A complete load replaces a ranch's reconciler with one built from the database. The contacts of the last half second were written only
afterwards, so the new reconciler lacked their uplink order, and took a copy of such an uplink for a new one. A new owner loads a second time once the
former owner has written its last contacts, so this followed ordinary moves of a cell. A trace of six runs showed such copies in three, with no failure of the
test: a downlink is enqueued only if the collar awaits one. The load is the same in release 0.4.1.

**Wrong guesses.** The new challenge after a takeover was suspected first, and then an enqueue that was still in flight when the replay began.

**First attempt.** The load waited up to 0.5 s for a write of the ranch's contacts. An independent tester showed that this used up the second in which a
returning owner must reload: with a database delay of 12 ms, it answered from its stale copy and sent no release. That was worse than the bug.

**Fix.** The loaded records get the uplink order of each newer contact that is unwritten, or was written during the load. Nothing waits. A contact with
containment reports is left out, because a repeated webhook of an uncommitted escape must not succeed as a duplicate. Copying every order of the old
reconciler was rejected, because that would undo a clock correction.

**Cost and limit.** A load keeps the contacts that are written while it runs. A copy of an uplink whose containment report was uncommitted at the load can
still be answered once more.

**Test.** `tests/storage/test_complete_loads.py`. With the fix, eight traced runs of the chaos test took no copy for a new uplink.
