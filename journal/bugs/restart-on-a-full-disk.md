# A service that crashed on a full disk restarted forever

An independent tester filled the disk of a local cluster, killed the node and the ingress, and freed the disk. A second node
then started every 1.5 s, and two ingresses ran.

The supervisor wrote `cluster.json` as the last step of a spawn, and took the failure of that write for a failed spawn. It went
on watching the dead process. The write is now a separate step, which is repeated until it succeeds.

The test is `test_service_restarts_once_although_the_manifest_cannot_be_written` in `tests/cluster/test_supervision.py`.
