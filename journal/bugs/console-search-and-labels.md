# A search and four labels

## Symptom

An independent tester found that the events of the cooperative were not found by part of an ear tag. An unknown ear tag
"no longer existed", a printed proof called an ear tag a collar, and two Spanish labels were missing or equal.

## Cause

The events filter needs a whole name, unlike the search with the same label. The parameter `dev_eui` also accepts an ear
tag.

## Fix

The page uses a filter with the rules of that search. The labels are corrected.

## Tests

`tests/console/test_statements.py`.
