# A confirmed transfer did not remove a fence that a restore had lost

**Found by** a reviewer, on real processes. A collar held a fence from after the backup. It was transferred with
`confirm_fence_removal` into a herd without a fence. The response warned `fence_removed`, but the collar kept its fence and
was flagged `unknown_version`. Seed 42000186 of the model-based test had the same cause.

**Cause.** Every collar that [enters service](registration-after-a-restore.md) in a herd without a move from after the restore
had that plan withheld, because a response cannot say which fence such a collar leaves. It can say that no fence will hold the
animal, which is true whatever the collar holds.

**Fix.** The plan is not withheld from a collar that the operation names in `fence_removed` for its due move. That covers a
reused collar too. The request's flag alone does not count: an import has one flag for all its rows, so it would unfence
collars of which the response says nothing.

**Wrong guess.** An earlier failure of the model had been taken for the model's error, and excused for every collar that
entered service. That exemption now ends with a confirmed or warned removal, or with any later choice of a farmer.

**Cost.** A reused collar has no due fence, so its registration needs no confirmation. In a herd without a fence it now loses a
lost fence after that warning alone, as it would lose any other fence.

**Test.** The three removals in `tests/model/test_restores.py`, and "transfer that states no removal" as their control.
