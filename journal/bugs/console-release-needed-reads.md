# The Emergency page depended on the rest of the console

## Symptom

An independent tester reported two leads, and Chromium confirmed both. While any of a ranch's reads failed or hung, such
as that of its gateways, the page showed only a placeholder. After a release, a phone had the button below the lists of
herds and unconfirmed collars.

## Cause

No view opened before the first complete load of the ranch. The lists preceded the form.

## Fix

The release's route opens without the ranch's state. Until a load succeeds after the release, the page says that it is
saved and that its progress is unknown. The lists follow the form. The console still needs `GET /v1/identity`, which
reads no more than the authentication of the release does.

## Tests

`tests/console/test_emergency.py`.
