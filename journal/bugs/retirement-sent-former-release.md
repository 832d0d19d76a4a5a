# A retirement sent a former release

## How it showed

An independent tester retired a collar that had missed a release, after its herd had been fenced again. An empty herd
was still released. The collar lost its fence, and the only warning was `keeps_fence`.

## Cause

`keep_release` took the release of any herd, even if the collar's own due move was a fence, and reported nothing.

## Fix

It keeps only a release that is the collar's due move, and the retirement then warns `releases_retired_collars`.
`keeps_fence` stays beside it: the collar holds its fence until it reports, and for good if the release is undone first.
The cost is one query per retirement, in place of loading all herds.

## Test

`tests/plans/test_changes_during_release.py`, `test_retirement_sends_no_release_to_a_collar_that_was_fenced_again` and
`test_retirement_warns_of_the_release_that_it_keeps`.
