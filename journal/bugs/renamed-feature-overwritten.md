# Saving a former name overwrote a renamed feature

## Symptom

An independent tester saved the hazard `Road`, renamed it in the console, and saved another `Road`. The first hazard was
gone, and fences across it got no warning. Paddocks did the same.

## Cause

The command derived the id from the name, and a renamed feature keeps its id. The import had its own loop that skipped
used ids; the command had none. The command also matched its argument against ids, so an id that was a former name
selected the feature, and renamed it back.

## Fix

`derive_feature_id` takes the used ids, and both callers share it. An id selects only among features that share a name,
where nothing else can. A replacement sends `expected_revision`, so a change during the review is not overwritten.

Random ids were rejected: an import's digest covers its ids, so they must be the same in the preview and the save.

## Cost

A script that replaced a feature by its id must give the name.

## Tests

`tests/api/test_feature_commands.py` and `tests/reproductions/test_save_overwrites_renamed_feature.py`.
