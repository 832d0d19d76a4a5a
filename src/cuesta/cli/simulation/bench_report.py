"""Prints the report of `cuesta bench` as tables."""

from cuesta.bench.report import BenchReport, PhaseReport
from cuesta.cli.common.output import print_table, stdout
from cuesta.simulator.measurement.database import DatabaseReport
from cuesta.simulator.measurement.disruptions import Disruption
from cuesta.simulator.measurement.intervals import NODE_ROLE, MachineReport, get_role

LISTED_WAIT_COUNT = 8
_MACHINE_COLUMNS = (
    "other",
    "stolen",
    "disk wait",
    "idle",
    "Queued",
    "MB/s out",
    "in",
    "Disk MB/s out",
    "in",
    "busy",
)


def print_report(report: BenchReport) -> None:
    for phase in report.phases:
        _print_phase(phase)
    print_disruptions(report.disruptions)
    if report.backlog_end_s is not None:
        print(f"The last webhook of the backlog was sent by second {report.backlog_end_s}.")
    for status, count in sorted(report.failure_statuses.items()):
        print(f"{count:,} webhooks got {f'status {status}' if status else 'no response'}.")
    if report.group_member_count:
        print(
            f"{report.group_member_count:,} collars are in groups, "
            f"and took {report.group_fragment_count:,} fragments from group frames."
        )
    print(f"{report.confirmation_count:,} fences confirmed.")
    if report.is_verified:
        correct_count = report.collar_count - len(report.violations)
        print(f"Final state correct for {correct_count:,} of {report.collar_count:,} collars.")


def print_disruptions(disruptions: list[Disruption]) -> None:
    for disruption in disruptions:
        print(
            f"{disruption.operation.capitalize()}s were slow or failed from second {disruption.start_s} "
            f"to {disruption.end_s}; {disruption.failure_count:,} failed."
        )


def _print_phase(phase: PhaseReport) -> None:
    title = f"Rate {phase.offered_rate:,.0f}: {phase.webhooks_per_second:,.0f} webhooks/s answered"
    stdout.print(title, style="bold")
    print_table(
        ["Operation", "Succeeded", "Failed", "p50 ms", "p99 ms", "p99.9 ms", "max ms"],
        [
            [
                name,
                f"{row.success_count:,}",
                f"{row.failure_count:,}",
                row.p50_ms,
                row.p99_ms,
                row.p999_ms,
                row.max_ms,
            ]
            for name, row in phase.operations.items()
            if row.success_count or row.failure_count
        ],
    )
    print()
    roles = sorted({role for machine in phase.machines.values() if machine for role in machine.role_cores})
    print_table(
        ["Machine", "Cores", *roles, *_MACHINE_COLUMNS],
        [[name, *_format_machine(machine, roles)] for name, machine in phase.machines.items()],
    )
    if costs_us := phase.role_cpu_us_per_uplink:
        parts = ", ".join(f"{role} {costs_us[role]:,.0f}" for role in roles)
        print(f"CPU per uplink: {phase.cpu_us_per_uplink:,.0f} µs without the generators ({parts}).")
        nodes = [service for name, service in phase.services.items() if get_role(name) == NODE_ROLE]
        print(
            f"Nodes: the busiest main process used {max(node.main_process_cpu_cores for node in nodes):.2f} "
            f"cores; {phase.backend_bytes_per_collar:,.0f} bytes per collar."
        )
    if phase.database:
        _print_database(phase.database)
    print()


def _format_machine(machine: MachineReport | None, roles: list[str]) -> list[object]:
    if machine is None:
        return ["no answer", *[None] * (len(roles) + len(_MACHINE_COLUMNS))]
    cores = [machine.role_cores.get(role) for role in roles]
    cores += [machine.other_cores, machine.stolen_cores, machine.disk_wait_cores, machine.idle_cores]
    cores.append(machine.run_queue_length)
    byte_rates = (
        machine.sent_bytes_per_second,
        machine.received_bytes_per_second,
        machine.disk_written_bytes_per_second,
        machine.disk_read_bytes_per_second,
    )
    return [
        machine.cpu_count,
        *(None if value is None else f"{value:.2f}" for value in cores),
        *(f"{rate / 1e6:.1f}" for rate in byte_rates),
        f"{machine.disk_busy_fraction:.0%}",
    ]


def _print_database(database: DatabaseReport) -> None:
    print(
        f"Primary: {database.wal_bytes_per_second / 1e6:.1f} MB/s of WAL, {database.commits_per_second:,.0f} "
        f"commits/s, up to {database.max_connection_count} connections."
    )
    if sessions := list(database.mean_sessions.items())[:LISTED_WAIT_COUNT]:
        print(f"Mean active sessions: {', '.join(f'{name} {count:.2f}' for name, count in sessions)}.")
