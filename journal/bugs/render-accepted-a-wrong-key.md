# A certificate with another key was rendered and installed

A reviewer suspected this, and a developer confirmed it with `deploy render`. nginx cannot start with such a pair, so its installation
stops that host's load balancer.

**Cause.** The two files were copied unread.

**Fix.** The rendering loads them with OpenSSL before it writes anything. The installation checks the pair that the host will have,
since either file can be the installed one. It has no cost.

**Test.** `test_certificate_with_another_key_is_neither_rendered_nor_installed` in `tests/cluster/test_deployment.py`. One earlier test
there used empty files as its certificate, and now has a real one.
