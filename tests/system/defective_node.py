"""The simulator's node with one planted defect: `python defective_node.py P1`."""

import dataclasses
import sys

from msgspec import structs

from cuesta.cli.simulation.node import run_node
from cuesta.domain import handovers
from cuesta.protocol.fence import Fence
from cuesta.reconciler.airtime.ledger import AirtimeAccount
from cuesta.reconciler.ranch import RanchReconciler
from cuesta.schema.edits import EditRequest
from cuesta.storage.collars import animal_states
from cuesta.storage.delivery import claims
from cuesta.storage.escapes import escapes
from cuesta.storage.operations import editing, saving
from cuesta.storage.ranches.transactions import roll_back_if
from cuesta.storage.releases import requests as release_requests
from cuesta.storage.risks import assessments as risks


def acknowledge_edit_without_commit():
    """Version 2 of each ranch is returned to the farmer, but its transaction is rolled back."""
    save_edit = editing.save_edit
    affected_ranch_ids = set()

    async def save_or_roll_back(ranch, *arguments):
        async with roll_back_if(ranch.connection, True):
            uncommitted = await save_edit(ranch, *arguments)
        if uncommitted.edits[0].version == 2 and ranch.ranch_id not in affected_ranch_ids:
            affected_ranch_ids.add(ranch.ranch_id)
            return uncommitted
        return await save_edit(ranch, *arguments)

    editing.save_edit = save_or_roll_back


def modify_loaded_collars(modify_record):
    update_collar = RanchReconciler.update_collar
    RanchReconciler.update_collar = lambda self, record: update_collar(self, modify_record(record))


def deliver_fences_without_last_corner():
    def truncate_fences(record):
        assignments = tuple(
            dataclasses.replace(assignment, fence=Fence((assignment.fence.rings[0][:-1],)))
            for assignment in record.assignments
        )
        return structs.replace(record, assignments=assignments) if record.dev_eui.endswith("0") else record

    modify_loaded_collars(truncate_fences)


def accept_forged_receipts():
    """No fence is delivered, so no genuine acknowledgement can correct the status before it is read."""
    claims.verify_receipt_tag = lambda *_: True
    modify_loaded_collars(lambda record: structs.replace(record, assignments=()))


def omit_collars_from_delivery():
    modify_loaded_collars(
        lambda record: structs.replace(record, assignments=()) if record.dev_eui.endswith("0") else record
    )


def ignore_queue_limit():
    async def admit_edit(*_):
        pass

    saving.check_queue = admit_edit


def cancel_kept_moves():
    EditRequest.scheduled_moves = property(lambda _: "cancel")


def ignore_spent_airtime():
    AirtimeAccount.get_free_s = lambda account, *_: account.allowance_s
    AirtimeAccount.can_pay = lambda *_: True


def omit_warnings():
    risks.assess_change = lambda *_: []


def omit_warnings_and_marks():
    omit_warnings()
    risks.assess_plans = lambda *_: []


def omit_handovers():
    """The assessment of risk still expects them, so no operation warns."""
    handovers.has_walkable_opening = lambda *_: False


def discard_escapes():
    escapes.ContainmentLog.list_escapes = lambda _: []


def hide_unfenced_animals():
    animal_states.get_animal_state = lambda *_, **__: "inside"


def omit_a_selected_herd():
    survey_herds = release_requests.survey_herds

    async def survey_with_omission(*arguments, **keywords):
        herds = await survey_herds(*arguments, **keywords)
        next(each for each in herds if each.reason).reason = None
        return herds

    release_requests.survey_herds = survey_with_omission


DEFECTS = {
    "P1": acknowledge_edit_without_commit,
    "P2": deliver_fences_without_last_corner,
    "P3": accept_forged_receipts,
    "P4": omit_collars_from_delivery,
    "P5": ignore_queue_limit,
    "P6": cancel_kept_moves,
    "P6-area": omit_a_selected_herd,
    "P7": ignore_spent_airtime,
    "P8-warnings": omit_warnings,
    "P8-handovers": omit_handovers,
    "P8-escapes": discard_escapes,
    "P8-counts": hide_unfenced_animals,
}

if __name__ == "__main__":
    DEFECTS[sys.argv[1]]()
    run_node()
