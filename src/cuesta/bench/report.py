"""The result of a benchmark run."""

from collections import Counter
from dataclasses import dataclass

from cuesta.bench.generator import GeneratorResult
from cuesta.bench.plan import LoadPlan
from cuesta.bench.samples import OPERATIONS, Operation, Summary, summarize_samples
from cuesta.bench.usage import Usage

_BACKEND_PREFIX = "backend-"


@dataclass
class ServiceReport:
    cpu_cores: float
    main_process_cpu_cores: float
    private_mib: float


@dataclass
class PhaseReport:
    """Figures about processes are empty or None for a cluster that the benchmark did not start."""

    offered_rate: float  # This rate counts uplink webhooks. Each downlink adds a sent event.
    # This counts the webhooks that were scheduled in the phase and answered with 2xx within the timeout.
    webhooks_per_second: float
    operations: dict[Operation, Summary]
    services: dict[str, ServiceReport]
    webhooks_per_backend_cpu_second: float | None
    # This includes the uplink's copies, its enqueue, its sent event and its share of the API calls.
    backend_cpu_us_per_uplink: float | None
    # This is the memory growth of the nodes' main processes, including standby copies.
    backend_bytes_per_collar: float | None


@dataclass
class BenchReport:
    collar_count: int
    phases: list[PhaseReport]
    timeline: list[Summary]  # This summarizes the webhooks of each second of scheduled time.
    enqueue_timeline: list[Summary]
    failure_statuses: dict[int, int]
    queue_request_count: int
    confirmation_count: int
    # This counts the collars that have received a group frame, in the warm-up or later.
    group_member_count: int
    group_fragment_count: int  # This counts one for each member that took a fragment from a group frame.
    max_generator_cpu_cores: float  # A value near 1 means that the generator limited the run.
    max_generator_lag_s: float  # Latencies include this lag, and a lag of 5 s fails every webhook.
    violations: list[str]


def build_report(
    collar_count: int,
    load: LoadPlan,
    results: list[GeneratorResult],
    usages: list[dict[str, Usage]],
    violations: list[str],
) -> BenchReport:
    """`usages` were measured on the empty cluster, before the first phase, and after each phase."""
    duration_s = load.phase_duration_s
    total_duration_s = len(load.rates) * duration_s

    def summarize(operation: Operation, start_s: int, length_s: int) -> Summary:
        parts = [result.samples[operation] for result in results]
        return summarize_samples(parts, range(start_s, start_s + length_s))

    def build_phase(index: int) -> PhaseReport:
        operations = {name: summarize(name, index * duration_s, duration_s) for name in OPERATIONS}
        webhook_count = operations["webhook"].success_count
        empty, before, after = usages[0], usages[index + 1], usages[index + 2]
        cpu_times_s = {name: after[name].cpu_time_s - before[name].cpu_time_s for name in sorted(after)}
        backends = [name for name in after if name.startswith(_BACKEND_PREFIX)]
        growth_bytes = sum(
            after[name].main_private_bytes - empty[name].main_private_bytes for name in backends
        )
        backend_cpu_s = sum(cpu_times_s[name] for name in backends)
        uplink_count = operations["uplink"].success_count
        return PhaseReport(
            offered_rate=load.rates[index],
            webhooks_per_second=webhook_count / duration_s,
            operations=operations,
            services={
                name: ServiceReport(
                    cpu_time_s / duration_s,
                    (after[name].main_cpu_time_s - before[name].main_cpu_time_s) / duration_s,
                    after[name].private_bytes / 2**20,
                )
                for name, cpu_time_s in cpu_times_s.items()
            },
            webhooks_per_backend_cpu_second=webhook_count / backend_cpu_s if backend_cpu_s else None,
            backend_cpu_us_per_uplink=1e6 * backend_cpu_s / uplink_count
            if backends and uplink_count
            else None,
            backend_bytes_per_collar=growth_bytes / collar_count if backends else None,
        )

    return BenchReport(
        collar_count=collar_count,
        phases=[build_phase(index) for index in range(len(load.rates))],
        timeline=[summarize("webhook", second, 1) for second in range(total_duration_s)],
        enqueue_timeline=[summarize("enqueue", second, 1) for second in range(total_duration_s)],
        queue_request_count=sum(result.queue_request_count for result in results),
        failure_statuses=dict(sum((result.failure_statuses for result in results), Counter[int]())),
        confirmation_count=sum(result.confirmation_count for result in results),
        group_member_count=sum(result.group_member_count for result in results),
        group_fragment_count=sum(result.group_fragment_count for result in results),
        max_generator_cpu_cores=max(result.max_cpu_cores for result in results),
        max_generator_lag_s=max(result.max_lag_s for result in results),
        violations=violations,
    )
