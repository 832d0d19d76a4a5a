# A rotation did not revoke a token from settings.env

An independent tester set `CUESTA_ADMIN_TOKEN` in `settings.env`, and ran the three rounds of `cuesta deploy rotate`. The last
said that it revoked the token. The old token still worked, and the new one got 401.

A node reads `settings.env` after the generated secrets, and the rotation changed only the latter. The same held for the other
tokens, their alternates and the signing key.

The command now refuses while the setting exists. It also copies the value to `secrets.json`, so that deleting the line changes
nothing for clients, and the rotation then starts from the token in use. Refusing such a setting in `deploy render` was rejected,
because it would stop working deployments that never rotate.

The test is `test_token_from_the_settings_is_rotated_once_it_has_left_them` in `tests/cluster/test_deployment.py`.
