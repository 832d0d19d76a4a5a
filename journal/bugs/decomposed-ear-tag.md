# Importing an export respelled an ear tag

## Symptom

An independent tester found that an ear tag in Unicode NFD form changed when its export was imported.

## Cause

A file's text is composed, and was compared with the stored text as it was.

## Fix

The comparison composes both.

## Tests

`tests/api/test_collar_imports.py`.
