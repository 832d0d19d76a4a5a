"""What one load generator has measured."""

from dataclasses import dataclass

from cuesta.simulator.measurement.samples import Operation, Samples


@dataclass
class GeneratorResult:
    samples: dict[Operation, Samples]
    failure_statuses: dict[int, int]  # The failed webhooks by status, where 0 means no response.
    confirmation_count: int = 0
    queue_request_count: int = 0
    group_member_count: int = 0
    group_fragment_count: int = 0
    max_cpu_cores: float = 0.0  # The highest CPU use of any phase.
    max_lag_s: float = 0.0  # The longest time by which an uplink was generated too late.
