"""Steps that are not an operation on one ranch's plans: transfers, ear tags, paddocks and hazards."""

from cuesta.checker.containment.announcements import UNFENCED_CODES
from cuesta.checker.containment.land import compute_distance_m
from cuesta.checker.model import operations
from cuesta.checker.model.comparison import check_change_set, require_equal
from cuesta.checker.model.herds import is_fence_removed
from cuesta.checker.model.state import UnspecifiedError
from cuesta.checker.model.transitions import apply_operation
from cuesta.protocol.fence import convert_to_degrees
from cuesta.simulator.operations.translation import parse_warnings
from tests.model.animals import ROAD_POINTS
from tests.model.suspensions import check_lost_pens
from tests.model.world import ROADS, SHAPES


async def transfer_collar(world, step):
    name = step.dev_eui
    source, target = world.ranches if name in world.ranches[0].model.collars else world.ranches[::-1]
    animal_id = source.model.get_collar(name).animal_id
    used_animal_ids = {collar.animal_id for collar in target.model.collars.values() if collar.animal_id}
    if animal_id in used_animal_ids:
        animal_id = f"{animal_id} ({source.id})"
    body = {
        "ranch_id": target.id,
        "herd_id": step.herd_id,
        "confirm_fence_removal": step.confirm_fence_removal,
    }
    if animal_id in used_animal_ids:
        reply = await world.send_json(source, "POST", f"/collars/{name}/transfer", body)
        require_equal("refusal of a transfer", name, reply.refusal, "ear_tag_in_use")
        return
    source_model = apply_operation(source.model, operations.RetireCollar(step.label, name))
    source_model.retired_dev_euis.remove(name)
    entry = operations.CollarEntry(name, step.herd_id, animal_id)
    target_model = apply_operation(target.model, operations.RegisterCollars(step.label, (entry,)))
    loses_fence = is_fence_removed(source.model, target_model, [name])
    expected_refusal = "fence_removal" if loses_fence and not step.confirm_fence_removal else None

    reply = await world.send_json(source, "POST", f"/collars/{name}/transfer", body)
    require_equal("refusal of a transfer", name, reply.refusal, expected_refusal)
    world.counts["operations"] += 1
    if not reply.refusal:
        check_lost_pens(source.model, source_model, step, parse_warnings(reply.json, world.epoch))
        is_unfenced = source.model.get_due_fence(name) and not target_model.get_due_fence(name)
        unfenced_names = [name] if is_unfenced else []
        for ranch, model, key in (
            (source, source_model, "former_changes"),
            (target, target_model, "changes"),
        ):
            check_change_set(ranch.model, model, ranch.translator.parse_change_set(reply.json[key]), SHAPES)
            world.record_change(ranch, model, reply.json | {"changes": reply.json[key]}, unfenced_names)
        world.devices[name].record_foreign_versions()  # Its versions are the former ranch's.
        # The new ranch does not know the former's fences, so a transfer that warns ends the containment.
        codes = {warning["code"] for warning in reply.json["warnings"]}
        if codes & UNFENCED_CODES or not target_model.get_due_fence(name):
            world.devices[name].is_off_plan = True


async def correct_ear_tag(world, step):
    ranch = world.get_active_ranch(step.dev_eui)
    model = ranch.model.copy()
    collar = model.collars[step.dev_eui]
    if step.animal_id in model.animal_keys:
        raise UnspecifiedError(f"ear tag {step.animal_id} names an animal")
    if collar.animal_id:
        model.corrected_ear_tags[collar.animal_id] = model.animal_keys.pop(collar.animal_id)
    model.animal_keys[step.animal_id] = collar.animal_key
    entry = operations.CollarEntry(step.dev_eui, model.get_herd_id(collar), step.animal_id)
    model = apply_operation(model, operations.RegisterCollars(step.label, (entry,)))
    body = {"animal_id": step.animal_id, "is_same_animal": True}
    response = await world.require_success(ranch, "PATCH", f"/collars/{step.dev_eui}", body)
    world.counts["operations"] += 1
    world.record_change(ranch, model, response)


async def save_paddock(world, step):
    ranch = world.ranches[0]
    path = f"/paddocks/{step.paddock_id}"
    if (step.is_import or not step.shape) and step.paddock_id not in ranch.model.paddock_shapes:
        raise UnspecifiedError(f"paddock {step.paddock_id} does not exist")
    ranch.model = ranch.model.copy()
    ranch.model.paddock_shapes[step.paddock_id] = step.shape
    world.counts["operations"] += 1
    if not step.shape:
        del ranch.model.paddock_shapes[step.paddock_id]
        await world.require_success(ranch, "DELETE", path)
    elif step.is_import:
        feature = {"type": "Feature", "properties": {"name": step.paddock_id}, "geometry": SHAPES[step.shape]}
        query = {"filename": "map.geojson", "replace": "true"}
        await world.require_success(ranch, "POST", "/imports/paddocks", feature, **query)
    else:
        await world.require_success(
            ranch, "PUT", path, {"name": step.paddock_id, "geometry": SHAPES[step.shape]}
        )


async def save_hazard(world, step):
    """A road meets every due and pending fence that contains its centre."""
    ranch = world.ranches[0]
    geometry = None if step.is_deletion else ROADS[step.name]
    if step.is_deletion and step.name not in ranch.judge.hazards:
        raise UnspecifiedError(f"hazard {step.name} does not exist")
    reply = await world.send_request(ranch.translator.build_hazard_request(step.name, geometry))
    require_equal("refusal of a hazard", step.name, reply.refusal, None)
    world.counts["operations"] += 1
    model = ranch.model
    saved = reply.json
    center = convert_to_degrees(ROAD_POINTS[step.name])
    ranch.judge.record_hazard(step.name, geometry)
    warnings = parse_warnings(saved, world.epoch)
    ranch.judge.record_warnings(model, warnings)
    world.traces.record_operation(model, step.name, warnings)
    if step.is_deletion:
        return
    listed = {
        (move["herd_id"], move["activate_at"] and ranch.translator.parse_time(move["activate_at"]))
        for move in saved["conflicting_moves"]
    }
    expected = {
        (model.get_herd_id(collar), move.time_s if move.time_s > model.now_s else None)
        for collar in model.collars.values()
        for move in (model.get_due_move(collar, model.now_s), *model.list_future_moves(collar))
        if any(not compute_distance_m(center, SHAPES[shape]) for shape in move.fence)
    }
    require_equal("conflicting_moves", "the hazard", listed & expected, expected)
