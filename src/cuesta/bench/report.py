"""The result of a benchmark run."""

from collections import Counter
from dataclasses import dataclass, field

from cuesta.bench.plan import LoadPlan
from cuesta.bench.results import GeneratorResult
from cuesta.simulator.measurement.database import DatabaseReport, DatabaseSample, summarize_database
from cuesta.simulator.measurement.disruptions import NORMAL_P99_MS, Disruption, find_disruptions
from cuesta.simulator.measurement.intervals import (
    API_ROLE,
    GENERATOR_ROLE,
    NODE_ROLE,
    MachineReport,
    ServiceReport,
    compare_machine,
    compare_services,
    get_role,
    sum_role_cores,
)
from cuesta.simulator.measurement.machine import MachineSnapshot
from cuesta.simulator.measurement.samples import OPERATIONS, Operation, Summary, summarize_samples

Snapshots = dict[str, MachineSnapshot | None]  # By host, with None for one that did not answer.


@dataclass
class Measurements:
    started_at: float
    results: list[GeneratorResult]
    empty_snapshots: Snapshots  # Before the fleet was registered.
    phase_snapshots: list[Snapshots]  # Before the first phase, and after each.
    database_samples: list[DatabaseSample]


@dataclass
class PhaseReport:
    """A figure about all nodes or services is None unless every host was measured and some ran nodes."""

    offered_rate: float  # Of uplink webhooks. Each downlink adds a sent event.
    # The webhooks that were scheduled in the phase, and answered with 2xx within the timeout.
    webhooks_per_second: float
    operations: dict[Operation, Summary]
    services: dict[str, ServiceReport]
    machines: dict[str, MachineReport | None]
    database: DatabaseReport | None
    # The CPU times per answered uplink include its copies, its enqueue, its sent event and the API calls.
    role_cpu_us_per_uplink: dict[str, float] | None = None
    cpu_us_per_uplink: float | None = None  # Of all services, without the generators.
    backend_cpu_us_per_uplink: float | None = None  # Of the nodes and their API.
    webhooks_per_backend_cpu_second: float | None = None
    # The memory growth of the nodes' main processes, including standby copies.
    backend_bytes_per_collar: float | None = None


@dataclass
class BenchReport:
    collar_count: int
    phases: list[PhaseReport]
    timeline: list[Summary]  # The webhooks of each second of scheduled time.
    enqueue_timeline: list[Summary]
    edit_timeline: list[Summary]
    disruptions: list[Disruption]
    backlog_end_s: int | None  # By this second, the last webhook of the backlog was sent.
    failure_statuses: dict[int, int]
    queue_request_count: int
    confirmation_count: int
    group_member_count: int  # The collars that have received a group frame, in the warm-up or later.
    group_fragment_count: int  # One for each member that took a fragment from a group frame.
    max_generator_cpu_cores: float  # A value near 1 means that the generator limited the run.
    max_generator_lag_s: float  # Latencies include this lag, and a lag of 5 s fails every webhook.
    is_verified: bool = False  # Otherwise `violations` has only the reason.
    violations: list[str] = field(default_factory=list)


def build_report(collar_count: int, load: LoadPlan, measurements: Measurements) -> BenchReport:
    results = measurements.results

    def build_timeline(operation: Operation) -> list[Summary]:
        return [
            _summarize(results, operation, range(second, second + 1)) for second in range(load.duration_s)
        ]

    backlog_seconds = [second for result in results for second in result.samples["backlog"].histograms]
    return BenchReport(
        collar_count=collar_count,
        phases=[_build_phase(collar_count, load, measurements, index) for index in range(len(load.rates))],
        timeline=build_timeline("webhook"),
        enqueue_timeline=build_timeline("enqueue"),
        edit_timeline=build_timeline("edit"),
        disruptions=[
            disruption
            for name in NORMAL_P99_MS
            for disruption in find_disruptions(name, build_timeline(name))
        ],
        backlog_end_s=max(backlog_seconds) + 1 if backlog_seconds else None,
        queue_request_count=sum(result.queue_request_count for result in results),
        failure_statuses=dict(sum((Counter(result.failure_statuses) for result in results), Counter[int]())),
        confirmation_count=sum(result.confirmation_count for result in results),
        group_member_count=sum(result.group_member_count for result in results),
        group_fragment_count=sum(result.group_fragment_count for result in results),
        max_generator_cpu_cores=max(result.max_cpu_cores for result in results),
        max_generator_lag_s=max(result.max_lag_s for result in results),
    )


def _summarize(results: list[GeneratorResult], operation: Operation, seconds: range) -> Summary:
    return summarize_samples([result.samples[operation] for result in results], seconds)


def _build_phase(collar_count: int, load: LoadPlan, measurements: Measurements, index: int) -> PhaseReport:
    duration_s = load.phase_duration_s
    seconds = range(index * duration_s, (index + 1) * duration_s)
    operations = {name: _summarize(measurements.results, name, seconds) for name in OPERATIONS}
    starts, ends = measurements.phase_snapshots[index : index + 2]
    machines: dict[str, MachineReport | None] = dict.fromkeys(ends)
    services: dict[str, ServiceReport] = {}
    for host in machines:
        if (before := starts[host]) and (after := ends[host]):
            machines[host] = compare_machine(before, after)
            services |= compare_services(before, after)
    database_samples = [
        sample
        for sample in measurements.database_samples
        if seconds.start <= sample.taken_at - measurements.started_at < seconds.stop
    ]
    phase = PhaseReport(
        offered_rate=load.rates[index],
        webhooks_per_second=operations["webhook"].success_count / duration_s,
        operations=operations,
        services={name: services[name] for name in sorted(services) if get_role(name) != GENERATOR_ROLE},
        machines=machines,
        database=summarize_database(database_samples),
    )
    role_cores = sum_role_cores(services)
    if all(machines.values()) and role_cores.get(NODE_ROLE):
        _add_cpu_costs(phase, role_cores, operations["uplink"].success_count / duration_s)
        empty_bytes, loaded_bytes = map(_get_node_bytes, (measurements.empty_snapshots, ends))
        growth_bytes = sum(size - empty_bytes.get(name, 0) for name, size in loaded_bytes.items())
        phase.backend_bytes_per_collar = growth_bytes / collar_count
    return phase


def _add_cpu_costs(phase: PhaseReport, role_cores: dict[str, float], uplink_rate: float) -> None:
    phase.webhooks_per_backend_cpu_second = phase.webhooks_per_second / (
        role_cores[NODE_ROLE] + role_cores[API_ROLE]
    )
    if uplink_rate:
        costs_us = phase.role_cpu_us_per_uplink = {
            role: 1e6 * cores / uplink_rate for role, cores in role_cores.items()
        }
        phase.cpu_us_per_uplink = sum(cost_us for role, cost_us in costs_us.items() if role != GENERATOR_ROLE)
        phase.backend_cpu_us_per_uplink = costs_us[NODE_ROLE] + costs_us[API_ROLE]


def _get_node_bytes(snapshots: Snapshots) -> dict[str, int]:
    return {
        name: usage.main_private_bytes
        for snapshot in filter(None, snapshots.values())
        for name, usage in snapshot.services.items()
        if get_role(name) == NODE_ROLE
    }
