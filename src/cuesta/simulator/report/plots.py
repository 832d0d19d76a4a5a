"""Draws the report's plots as inline SVG."""

from collections.abc import Callable
from io import StringIO
from math import inf
from typing import NamedTuple

import msgspec
import numpy as np
from matplotlib import rc_context
from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.ticker import MaxNLocator, PercentFormatter
from numpy.typing import NDArray

from cuesta.simulator.report.model import Report
from cuesta.simulator.world.delay_log import DelayCause
from cuesta.simulator.world.results import LossCause

WORST_RANCH_COUNT = 12
# The colours are from the Okabe-Ito palette, which remains distinct with colour vision deficiency.
BLUE, SKY, GREEN, ORANGE, RED, PURPLE = "#0072b2", "#56b4e9", "#009e73", "#e69f00", "#d55e00", "#cc79a7"
GREY, BLACK = "#7b8794", "#1f2933"
LOSS_STYLES: dict[LossCause, tuple[str, str]] = {
    "frame_loss": ("Link loss", SKY),
    "below_sensitivity": ("Below sensitivity", PURPLE),
    "half_duplex": ("Half duplex", ORANGE),
    "collision": ("Collision", RED),
    "no_demodulator": ("No demodulator", GREEN),
    "gateway_offline": ("Gateway offline", GREY),
}
PHASE_LABELS = ("Edit saved", "First report", "First fragment", "Fence complete", "Confirmed")
CAUSE_LABELS: dict[DelayCause, str] = {
    "report_interval": "Report interval only",
    "no_group": "No group",
    "no_airtime": "No airtime",
    "lost_frame": "Lost frame",
    "forged_frame": "Forged frame",
    "lost_receipt": "Lost receipt",
    "late_webhook": "Late webhook",
    "refused_edit": "Refused edit",
    "backend_fault": "Backend fault",
}


class Plot(NamedTuple):
    title: str
    caption: str
    svg: str


def render_plots(report: Report) -> list[Plot]:
    """Return the plots; none if the run measured no reachable collar."""
    if not report.ranches:
        return []
    return [Plot(title, caption, _render_svg(draw, report)) for title, caption, draw in _PLOTS]


def _render_svg(draw: Callable[[Axes, Report], None], report: Report) -> str:
    with rc_context({"svg.fonttype": "none", "svg.hashsalt": draw.__name__, "font.size": 9}):
        figure = Figure(figsize=(5.8, 3.7), layout="constrained")
        axes = figure.add_subplot(axisbelow=True)
        axes.spines[["top", "right"]].set_visible(False)
        axes.spines[["left", "bottom"]].set_color(GREY)
        axes.tick_params(color=GREY)
        axes.grid(color="#e9ecef")
        draw(axes, report)
        entry_count = len(axes.get_legend_handles_labels()[1])
        column_count = entry_count if entry_count <= 4 else 3
        if entry_count:
            figure.legend(loc="outside lower center", ncols=column_count, frameon=False, columnspacing=1.2)
        buffer = StringIO()
        figure.savefig(buffer, format="svg", metadata=dict.fromkeys(("Creator", "Date", "Format", "Type")))
    document = buffer.getvalue()
    return document[document.index("<svg") :]


def _prepare_time_axis(axes: Axes, report: Report) -> NDArray[np.float64]:
    """Shade the faults, and return the boundaries of the timeline's steps in minutes."""
    timeline = report.timeline
    edges = np.arange(len(timeline.uplink_counts) + 1, dtype=np.float64) * timeline.step_s / 60
    pending_indexes = np.flatnonzero(timeline.uplink_counts)
    for index, fault in enumerate(report.scenario.faults):
        end_s = fault.at_s + (fault.duration_s or report.simulated_time_s)
        axes.axvspan(
            fault.at_s / 60, end_s / 60, color=BLACK, alpha=0.12, lw=0, label=None if index else "Fault"
        )
    axes.set(xlabel="Simulated time (min)", xlim=(0, edges[pending_indexes.max(initial=0) + 1]))
    return edges


def _draw_confirmations(axes: Axes, report: Report) -> None:
    edges = _prepare_time_axis(axes, report)
    timeline = report.timeline
    axes.plot(edges, [0, *timeline.assigned_counts], color=GREY, linestyle="--", label="Assigned")
    if report.scheduled_moves.assignment_count:
        axes.plot(edges, [0, *timeline.delivered_counts], color=ORANGE, label="Stored")
    axes.plot(edges, [0, *timeline.confirmed_counts], color=BLUE, linewidth=2, label="Confirmed")
    axes.fill_between(edges, [0, *timeline.confirmed_counts], color=BLUE, alpha=0.1, linewidth=0)
    axes.set(ylabel="Assignments", ylim=(0, None))
    axes.yaxis.set_major_formatter("{x:,.0f}")


def _draw_latency(axes: Axes, report: Report) -> None:
    percents = range(1, 101)
    axes.plot(np.divide(report.latency_quantiles_s, 60), percents, color=BLUE, linewidth=2, label="Measured")
    axes.plot(
        np.divide(report.ideal_latency_quantiles_s, 60),
        percents,
        color=GREY,
        linestyle="--",
        label="Ideal unicast",
    )
    for percent in (50, 99):
        if (minutes := report.latency_quantiles_s[percent - 1] / 60) < inf:
            axes.plot(minutes, percent, "o", color=BLUE, markersize=5)
            axes.annotate(
                f"p{percent}: {minutes:.1f}", (minutes, percent), xytext=(6, -13), textcoords="offset points"
            )
    axes.set(xlabel="Rollout latency (min)", ylabel="Assignments confirmed", xlim=(0, None), ylim=(0, 103))
    axes.yaxis.set_major_formatter(PercentFormatter())


def _draw_phases(axes: Axes, report: Report) -> None:
    phases = msgspec.structs.astuple(report.phase_latency_s)
    for name, color in (("p99", "#cfe8f7"), ("p90", SKY), ("p50", BLUE)):
        minutes = [getattr(phase, name) / 60 for phase in phases]
        bars = axes.barh(
            PHASE_LABELS, np.minimum(minutes, report.simulated_time_s / 60), 0.6, color=color, label=name
        )
        if name == "p99":
            axes.bar_label(bars, list(map(_format_minutes, minutes)), padding=5)
    axes.set(xlabel="Time since the first attempt (min)", xmargin=0.12, yinverted=True)
    axes.set_xlim(left=0)
    axes.grid(visible=False, axis="y")


def _draw_slowest_causes(axes: Axes, report: Report) -> None:
    counts = [report.slowest_percent_causes.get(cause, 0) for cause in CAUSE_LABELS]
    bars = axes.barh(list(CAUSE_LABELS.values()), counts, height=0.6, color=ORANGE)
    axes.bar_label(bars, [f"{count / sum(counts):.0%}" if count else "" for count in counts], padding=5)
    axes.set(xlabel="Assignments", xmargin=0.12, yinverted=True)
    axes.xaxis.set_major_locator(MaxNLocator(integer=True))
    axes.grid(visible=False, axis="y")


def _draw_gateway_utilization(axes: Axes, report: Report) -> None:
    edges = _prepare_time_axis(axes, report)
    timeline = report.timeline
    axes.stairs(
        timeline.max_downlinks_per_minute, edges, fill=True, color=SKY, alpha=0.3, label="Busiest gateway"
    )
    axes.stairs(
        timeline.p90_downlinks_per_minute, edges, fill=True, color=SKY, alpha=0.7, label="90th percentile"
    )
    axes.stairs(timeline.mean_downlinks_per_minute, edges, fill=True, color=BLUE, alpha=0.8, label="Mean")
    if limit := report.scenario.radio.max_downlinks_per_minute:
        axes.axhline(limit, color=BLACK, linestyle=":", linewidth=1.2, label="Limit")
    axes.set(ylabel="Downlinks per gateway per minute", ylim=(0, None))


def _draw_uplink_loss(axes: Axes, report: Report) -> None:
    edges = _prepare_time_axis(axes, report)
    timeline = report.timeline
    uplink_count = max(1, sum(timeline.uplink_counts))
    baseline = np.zeros(len(timeline.uplink_counts))
    for cause, (name, color) in LOSS_STYLES.items():
        counts = timeline.lost_uplink_counts[cause]
        top = baseline + np.divide(counts, timeline.step_s / 60)
        axes.stairs(
            top,
            edges,
            baseline=baseline,
            fill=True,
            color=color,
            label=f"{name} {sum(counts) / uplink_count:.1%}",
        )
        baseline = top
    axes.set(ylabel="Lost uplinks per minute", ylim=(0, None))


def _draw_worst_ranches(axes: Axes, report: Report) -> None:
    ranches = report.ranches[:WORST_RANCH_COUNT]
    labels = [f"{ranch.ranch_id} ({ranch.assignment_count:,} / {ranch.gateway_count})" for ranch in ranches]
    minutes = np.array([ranch.latency_s.p99 for ranch in ranches]) / 60
    ideal_minutes = np.array([ranch.ideal_latency_s.p99 for ranch in ranches]) / 60
    bars = axes.barh(
        labels, np.minimum(minutes, report.simulated_time_s / 60), height=0.7, color=SKY, label="Measured"
    )
    axes.bar_label(bars, list(map(_format_minutes, minutes)), padding=5)
    axes.plot(
        ideal_minutes, labels, "|", color=BLACK, markersize=10, markeredgewidth=2, label="Ideal unicast"
    )
    axes.set(xlabel="p99 rollout latency (min)", xmargin=0.12, ylim=(len(ranches) - 0.4, -0.6))
    axes.grid(visible=False, axis="y")


def _format_minutes(minutes: float) -> str:
    return f"{minutes:.1f}" if minutes < inf else "never"


_PLOTS = (
    ("Confirmations over time", "Measured assignments of reachable collars.", _draw_confirmations),
    (
        "Latency distribution",
        "Ideal unicast has the same fragments, no loss, and each cell's gateways pooled.",
        _draw_latency,
    ),
    ("Phases", "The time until 50%, 90% and 99% of the assignments had finished each phase.", _draw_phases),
    (
        "Why the slowest 1% were slow",
        "Each assignment counts once, for the cause that cost it the most time.",
        _draw_slowest_causes,
    ),
    (
        "Gateway utilisation",
        "A gateway at its limit delays the collars that only it hears.",
        _draw_gateway_utilization,
    ),
    (
        "Uplink loss by cause",
        "Uplinks that no gateway decoded, by the cause at the strongest gateway.",
        _draw_uplink_loss,
    ),
    ("Worst ranches", "In parentheses: the ranch's assignments / gateways.", _draw_worst_ranches),
)
