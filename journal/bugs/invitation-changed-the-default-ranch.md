# An invitation changed the default ranch

## Symptom

An independent tester reported the lead. After `cuesta devices accept` of an invitation to a second ranch, a script's
`cuesta release` without `--ranch` released that ranch instead of the first.

## Cause

The latest saved login gives the default ranch, and an acceptance saves a login.

## Fix

The former default stays, and the command says how to change it. It changes, with a warning, only if the invitation is
for another deployment or the API says that the former access has ended.

Requiring `--ranch` after a second invitation was rejected, because an emergency release would then fail.

A second tester found that the manual's practice cluster becomes the default too. The manual's examples need that, so
`cuesta init` still changes it. With saved logins for several ranches, each change now names its ranch and server, and the
error for a stopped local cluster names the other ranches. Skipping a stopped cluster's login was rejected: a practice move
would then go to the real herd.

## Cost

Such an acceptance makes one more request, of at most 5 s. `cuesta devices revoke` tries the person's other logins for
an id of another ranch, which the latest login used to cover.

## Tests

`tests/api/test_saved_logins.py`.
