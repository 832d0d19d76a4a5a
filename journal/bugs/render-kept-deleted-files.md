# Deleted settings stayed in force

A reviewer suspected this, and a developer confirmed it with `deploy render`. After the operator had deleted `settings.env`, each host's
directory kept its copy. The nodes kept those settings, including a token, while the ingress got the generated ones.

**Cause.** A rendering only wrote files.

**Fix.** It empties the copy of a deleted `settings.env` or `archive.env`, and deletes that of a certificate or key. Deleting a host's
file whenever the directory lacks it was rejected, because release 0.1.0 had operators write these files on the hosts.

**Test.** `test_deleted_input_files_leave_no_content_in_the_host_directories` in `tests/cluster/test_deployment.py`.
