"""Runs a scenario without a cluster. See `cuesta.simulator.in_process`."""

from cuesta.reconciler.settings import DeliverySettings
from cuesta.simulator.in_process import CellRun
from cuesta.simulator.report.summary import build_report
from cuesta.simulator.run.deployment import describe_network
from cuesta.simulator.world.edit_plan import plan_edits
from cuesta.simulator.world.layout import build_layout


def run_cell(scenario, layout, edits, policy):
    run = CellRun(scenario, layout, edits, DeliverySettings(**describe_network(scenario), **policy))
    return finish_run(run, scenario, edits)


def finish_run(run, scenario, edits):
    for edit in edits:
        run.advance(edit.at_s)
        run.save_edit(edit, edit.fence)
    run.advance(scenario.max_duration_s)
    return run.cell.get_result()


def run_cells(pool, scenario, policy):
    """`policy` holds the fields of DeliverySettings that do not come from `scenario`."""
    edits = plan_edits(scenario)
    arguments = [
        (scenario, layout, [edit for edit in edits if edit.cell_index == layout.index], policy)
        for layout in build_layout(scenario)
    ]
    return pool.starmap(run_cell, arguments, chunksize=1)


def run_scenario(pool, scenario, policy):
    return build_report(scenario, run_cells(pool, scenario, policy), wall_time_s=0, settings=policy)
