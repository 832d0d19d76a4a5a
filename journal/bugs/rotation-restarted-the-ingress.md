# Rotating the webhook token restarted the ingress

The manual promises that a rotation fails no request. An independent tester read that each of its rounds changes the ingress's
environment, so the installation restarted it. The network server has only one, and its webhooks were refused meanwhile.

A socket that systemd holds, or a second set of workers, would still close the server's idle connections under its requests. Each worker
now rereads the tokens on SIGHUP, and the installation sends that signal if only they have changed. An upgrade still restarts the
ingress. The cost is one setting. The tests are in `tests/server/test_token_reload.py`.
