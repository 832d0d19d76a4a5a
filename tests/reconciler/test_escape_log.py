"""Logs that the model-based test found. Its sequences reach them only with certain latencies."""

from cuesta.protocol.records import Arrival, ContainmentReport
from cuesta.protocol.report import Containment
from cuesta.reports.legacy.escape_log import ContainmentLog

SERVER_CLOCK_ERROR_S = 86_400


def build_report(frame_counter, containment, version, time, **fields):
    values = {"is_time_estimated": False, "timestamp": time, "arrived_at": time} | fields
    return ContainmentReport(
        digest=frame_counter,
        session=1,
        frame_counter=frame_counter,
        reported_at=time,
        version=version,
        containment=containment,
        position=None,
        **values,
    )


def test_replays_during_a_backward_clock_step_put_no_report_before_its_predecessor():
    log = ContainmentLog([], [])
    reports = log.add_reports(
        build_report(counter, containment, 9, time, timestamp=time + SERVER_CLOCK_ERROR_S)
        for counter, containment, time in [
            (26, Containment.CONTAINED, 11_431),
            (38, Containment.ESCAPED, 14_015),
            (39, Containment.ESCAPED, 14_277),
        ]
    )
    fields = {"timestamp": 14_329 + SERVER_CLOCK_ERROR_S, "arrived_at": 7081, "is_time_estimated": True}
    reports += (
        build_report(counter, Containment.NO_FENCE, 0, 14_277 + offset_s, arrival=arrival, **fields)
        for counter, offset_s, arrival in [
            (2, -2e-6, Arrival.OLD),
            (1, -1e-6, Arrival.OLD),
            (3, 1e-6, Arrival.LATEST),
        ]
    )
    log = ContainmentLog(log.list_escapes(), reports)
    log.add_reports(
        [build_report(40, Containment.ESCAPED, 11, 14_308, timestamp=14_308 + SERVER_CLOCK_ERROR_S)]
    )
    assert [(escape.first.frame_counter, escape.last.frame_counter) for escape in log.list_escapes()] == [
        (38, 40)
    ]


def test_a_delayed_escape_continues_if_the_owner_has_accepted_every_counter_since():
    log = ContainmentLog([], [build_report(16, Containment.CONTAINED, 1, 8012)])
    log.add_reports([build_report(17, Containment.ESCAPED, 1, 8135, arrival=Arrival.LATE)])
    log.add_reports([build_report(22, Containment.ESCAPED, 1, 8268, preceding_report_count=4)])
    assert len(log.list_escapes()) == 1
