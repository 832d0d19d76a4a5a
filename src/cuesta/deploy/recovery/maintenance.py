"""The recovery tasks that run beside each Patroni, in local clusters and in production."""

import asyncio

from cuesta.deploy.probes import create_client
from cuesta.deploy.recovery.database_start import DatabaseStartConfig
from cuesta.deploy.recovery.etcd_alarm import clear_space_alarms_forever
from cuesta.deploy.recovery.full_disk import withdraw_on_full_disk_forever
from cuesta.deploy.recovery.health_reporter import report_health_forever
from cuesta.deploy.recovery.interrupted_bootstrap import release_bootstrap_lock_forever
from cuesta.deploy.recovery.lag_limit import remove_lag_limit_forever
from cuesta.deploy.recovery.lease_expiry import expire_leases_forever
from cuesta.deploy.recovery.replication_permit import permit_replication_forever
from cuesta.deploy.recovery.slow_standby import exclude_slow_standby_forever
from cuesta.deploy.recovery.stalled_primary import replace_stalled_primary_forever
from cuesta.deploy.recovery.standby_repair import repair_standby_forever, replace_damaged_data_forever
from cuesta.deploy.recovery.stopped_standby import report_disk_position_forever
from cuesta.deploy.recovery.wal_witness import record_witness_forever

RECOVERY_TASKS = (
    permit_replication_forever,
    record_witness_forever,
    repair_standby_forever,
    replace_damaged_data_forever,
    expire_leases_forever,
    replace_stalled_primary_forever,
    report_disk_position_forever,
    release_bootstrap_lock_forever,
    remove_lag_limit_forever,
    exclude_slow_standby_forever,
    withdraw_on_full_disk_forever,
    clear_space_alarms_forever,
    report_health_forever,
)


async def run_recovery_tasks(config: DatabaseStartConfig) -> None:
    async with create_client(config.identity) as client, asyncio.TaskGroup() as tasks:
        for run_forever in RECOVERY_TASKS:
            tasks.create_task(run_forever(client, config))
