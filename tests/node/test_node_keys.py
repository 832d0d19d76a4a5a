"""A node runs only with the fleet key of its database, and may change its signing key."""

import pytest

from cuesta.client.api import CuestaClient
from cuesta.cluster.local import ClusterConfig, LocalCluster
from cuesta.cluster.tasks import wait_until
from cuesta.deploy.errors import ClusterError
from cuesta.proof.verification import InvalidProofError, verify_signature
from cuesta.schema.proof import ProofSubject
from cuesta.storage.connection.database import Database
from tests.support.node_harness import start_harness


def restart_cluster(directory, **environment):
    return LocalCluster(ClusterConfig(directory, 1, 1, environment))


async def test_restart_refuses_another_fleet_key_and_keeps_proofs_of_the_previous_signing_key(tmp_path):
    async with start_harness(tmp_path, node_count=1) as harness:
        collar = await harness.create_collar()
        await collar.confirm_new_edit()
        [edit] = [edit async for edit in collar.ranch.list_edits()]
        proof = await collar.ranch.export_proof(ProofSubject(edit_id=edit.id))

    with pytest.raises(ClusterError, match="CUESTA_FLEET_KEY is not the fleet key"):
        await restart_cluster(tmp_path, CUESTA_FLEET_KEY="f" * 64).start()

    async with (
        restart_cluster(tmp_path, CUESTA_SIGNING_KEY="5" * 64) as cluster,
        CuestaClient(cluster.urls, cluster.secrets.admin_token) as client,
    ):
        keys = await client.get_public_keys()
    with pytest.raises(InvalidProofError):
        verify_signature(proof, bytes.fromhex(keys.public_key))
    assert verify_signature(proof, *map(bytes.fromhex, [keys.public_key, *keys.previous_keys]))


async def test_node_reports_missing_backups_and_exits_when_its_data_gets_another_fleet_key(tmp_path):
    async with start_harness(tmp_path, node_count=1) as harness:
        [node] = harness.cluster.nodes
        await harness.wait_for_metric(node, ("cuesta_backup_age_seconds", "base"), float("inf"))
        async with Database(harness.cluster.database.url) as database, database.write() as connection:
            await connection.execute("UPDATE installation SET fleet_key_fingerprint = 'restored'")

        async def has_refused_restart():
            return "error: CUESTA_FLEET_KEY is not" in node.log_path.read_text()

        await wait_until("the node exits, and refuses to start again", has_refused_restart)
        assert not await node.is_ready()
