"""Three hosts on an operator's own PostgreSQL, as in docs/operator/large-deployments.md."""

import asyncio

from benchmarks.production_hosts.manual import ADDED_ADDRESS
from benchmarks.production_hosts.outages import install_layout, run_under_load
from cuesta.deploy.credentials import TlsIdentity

PASSWORD = "test"
DATABASE_URL = (
    f"postgresql://cuesta:{PASSWORD}@{ADDED_ADDRESS}/cuesta"
    "?sslmode=verify-full&sslrootcert=/etc/cuesta/backend/database-authority.crt"
)
# The role owns its database, and has no other privilege.
START_SERVER = f"""
    bin=$(echo /opt/cuesta/programs/postgresql-*/bin)
    install -d -o nobody /srv/postgres; cd /srv/postgres
    runuser -u nobody -- $bin/initdb --username postgres data
    install -o nobody -m 600 /mnt/server.crt /mnt/server.key data
    echo 'hostssl cuesta cuesta all scram-sha-256' >> data/pg_hba.conf
    systemd-run --unit own-postgres --uid nobody --property KillSignal=SIGINT \
        $bin/postgres -D /srv/postgres/data -l -h '*' -N 200
    until $bin/pg_isready --host 127.0.0.1; do sleep 0.2; done
    $bin/psql -h 127.0.0.1 -U postgres \
        -c "CREATE ROLE cuesta LOGIN PASSWORD '{PASSWORD}'" -c 'CREATE DATABASE cuesta OWNER cuesta'
"""


async def restart_the_server(operator):
    await operator.added_host.run("systemctl restart own-postgres")


async def cut_power_of_a_host(operator):
    await operator.hosts[-1].cut_power()
    await asyncio.sleep(15)
    await operator.hosts[-1].power_on()


async def install_with_own_database(operator):
    identity, directory = TlsIdentity.generate([ADDED_ADDRESS]), operator.output_directory
    (directory.parent / "server.crt").write_text(identity.certificate)
    (directory.parent / "server.key").write_text(identity.private_key)
    await operator.added_host.run(START_SERVER)
    (directory / "archive.env").unlink()
    (directory / "database-authority.crt").write_text(identity.authority)
    with (directory / "settings.env").open("a") as settings:
        settings.write(f"CUESTA_DATABASE_URL={DATABASE_URL}\n")
    operator.expected_problems += ("synchronous_standby_names is empty",)
    await install_layout(operator, *["nodes = 1, api_nodes = 1, load_balancer = true"] * 3)


async def run_own_database(operator, bench_options):
    await run_under_load(operator, "current", bench_options, 150, [restart_the_server, cut_power_of_a_host])
