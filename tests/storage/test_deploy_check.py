"""What `cuesta deploy check` reads from the database."""

from cuesta.cli.operations.deploy_checks import _check_database
from cuesta.deploy.hosts.layout import HostManifest
from tests.support.storage import COW_1, COW_2, FLEET_KEY

MANIFEST = HostManifest("0", [], "10.0.0.1", {}, connection_count=9999)


async def test_check_reports_collars_that_share_a_key(ranch, database_url):
    settings = {"CUESTA_DATABASE_URL": database_url, "CUESTA_FLEET_KEY": FLEET_KEY.hex()}
    assert (await _check_database(settings, MANIFEST))["keys"] == []
    async with ranch.database.write() as connection:
        query = "UPDATE collars SET key = $1 WHERE dev_eui = ANY ($2)"
        await connection.execute(query, bytes(range(16)), [COW_1, COW_2])
    [problem] = (await _check_database(settings, MANIFEST))["keys"]
    assert COW_1 in problem
    assert COW_2 in problem


async def test_check_names_each_unsafe_setting_of_the_operators_server(ranch, database_url):
    settings = {"CUESTA_DATABASE_URL": database_url, "CUESTA_FLEET_KEY": FLEET_KEY.hex()}
    results = await _check_database(settings, MANIFEST)
    names = [problem.split()[0] for problem in results["database server"]]
    assert names == ["max_connections", "synchronous_standby_names", "fsync"]
    assert "backups" not in results
