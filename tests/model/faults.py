"""Steps that are not a farmer's: time, uplinks, collar faults and database maintenance."""

import asyncio
from copy import deepcopy
from dataclasses import replace

from cuesta.checker.model.comparison import MismatchError, require_equal
from cuesta.checker.model.state import UnspecifiedError
from cuesta.storage.backups.backup import restore_backup, write_backup
from cuesta.storage.connection.database import Database
from cuesta.storage.maintenance.retention import prune_history
from tests.model.invariants import check_ranch

_RELOAD_DELAY_S = 1.5
_FORMATION_REPORT_COUNT = 8


class Faults:
    def __init__(self, world):
        self.world = world
        self._database_url = world.node.database_url
        self._fleet_key = world.node.fleet_key
        self._backups = []  # The latest is first.

    async def advance_time(self, step):
        self.world.advance_time(step.duration_s)

    async def step_backend_clock(self, step):
        """A ranch's time may fall as far as the clock, but not below a move that has become due."""
        world = self.world
        for ranch in world.ranches:
            await check_ranch(world, ranch)
        world.set_backend_lag(step.lag_s)
        clock_s = world.now_s - step.lag_s
        for ranch in world.ranches:
            review = await world.require_success(ranch, "POST", "/release", dry_run="true")
            time_s = ranch.translator.parse_time(review["changes"]["created_at"])
            model = ranch.model
            due_times_s = [model.get_current_move(key).time_s for key in model.timelines]
            min_s, max_s = max(clock_s, *due_times_s), max(clock_s, model.now_s)
            if not min_s <= time_s <= max_s:
                raise MismatchError("time after a clock step", f"{time_s} s, expected {min_s} to {max_s} s")
            ranch.model = replace(model.advance_time(time_s), now_s=time_s)
            # Changes get this time, so they can alter the proofs of later ones.
            ranch.snapshots = tuple(each for each in ranch.snapshots if each.now_s < time_s)

    async def step_network_clock(self, step):
        self.world.network_offset_s = step.offset_s

    async def exchange_frames(self, step):
        for _ in range(step.round_count):
            await self.world.radio.exchange_frames(step.dev_euis, 30, step.loss_probability)

    async def install_firmware(self, step):
        for name in step.dev_euis:
            if not self.world.devices[name].latest_uplink:
                self.world.devices[name].install_firmware(step.firmware)

    async def set_coverage(self, step):
        for name, device in self.world.devices.items():
            device.is_in_coverage = name not in step.excluded_dev_euis

    async def erase_storage(self, step):
        device = self.world.devices[step.dev_eui]
        device.firmware.erase_storage()
        device.reboot()
        device.add_fault("storage_lost")

    async def reboot_collar(self, step):
        self.world.devices[step.dev_eui].reboot()

    async def limit_reports(self, step):
        self.world.devices[step.dev_eui].max_report_bytes = step.max_bytes
        self.world.devices[step.dev_eui].has_sent_partial_report = True

    async def set_collar_clock(self, step):
        ranch = self.world.get_active_ranch(step.dev_eui)
        device = self.world.devices[step.dev_eui]
        if step.offset_s is None and not device.firmware.is_protocol_2:
            raise UnspecifiedError("a protocol 1 collar always has a time")
        device.firmware.clock_offset_s = step.offset_s
        if step.offset_s == 0:
            await self.world.require_success(
                ranch, "PATCH", f"/collars/{step.dev_eui}", {"wrong_clock": False}
            )
        else:
            device.add_fault("wrong_clock", "no_valid_time")
            device.is_off_plan |= step.offset_s is not None

    async def mistype_key(self, step):
        ranch = self.world.get_active_ranch(step.dev_eui)
        device = self.world.devices[step.dev_eui]
        device.faults.add("key_mismatch")
        await self._change_key(ranch, step.dev_eui, device.key[::-1])
        device.has_mistyped_key = True
        for _ in range(3):
            await self.world.radio.exchange_frames([step.dev_eui], 30)
        device.has_mistyped_key = False
        await self._change_key(ranch, step.dev_eui, device.key)

    async def _change_key(self, ranch, name, key):
        """The radio's minutes take none of the node's time, so the next uplink could precede its reload."""
        body = {"key": key.hex(), "confirm_key_change": True}
        await self.world.require_success(ranch, "PATCH", f"/collars/{name}", body)
        await asyncio.sleep(_RELOAD_DELAY_S)

    async def replay_uplink(self, step):
        world = self.world
        name = step.dev_eui
        ranch = self.world.get_active_ranch(name)
        device = world.devices[name]
        if not (uplinks := device.delivered_uplinks):
            raise UnspecifiedError(f"collar {name} has sent no uplink")
        before = ranch.collars[name]
        for uplink in uplinks[step.index % len(uplinks) :][: step.count]:
            timestamp_s = uplink.sent_s + uplink.clock_error_s
            if step.offset_s is not None:
                timestamp_s = world.now_s + world.network_offset_s + step.offset_s
            await world.radio.post_uplink(name, uplink, timestamp_s, is_duplicate=True)
        await check_ranch(world, ranch)
        if before["status"] == "synced" and not (
            device.has_undetected_fault or world.has_restored_fence(before)
        ):
            require_equal("status after a duplicate", name, ranch.collars[name]["status"], "synced")

    async def form_groups(self, _):
        world = self.world
        names = [name for name, device in world.devices.items() if device.firmware.capabilities.groups]
        for _ in range(_FORMATION_REPORT_COUNT):
            has_members = any(world.devices[name].membership for name in names)
            await world.radio.exchange_frames(names, 30 if has_members else 300)

    async def lose_downlink(self, step):
        radio, device = self.world.radio, self.world.devices[step.dev_eui]
        self.world.advance_time(300)
        await radio.send_uplink(step.dev_eui, radio.build_uplink(step.dev_eui))
        if payload := device.pop_downlink():
            device.transmitted_payloads.append((payload, None))

    async def repeat_downlinks(self, step):
        radio = self.world.radio
        name = step.dev_eui
        self.world.get_active_ranch(name)
        device = self.world.devices[name]
        previous_version = max(device.list_versions())
        for payload, group in device.transmitted_payloads[-step.age :][: step.count]:
            radio.deliver_payload(name, payload, group)
        known_version = max(previous_version, self.world.backup_versions.get(name, 0))
        if known_version < max(device.list_versions()) <= self.world.version_floor:
            device.record_restore()  # Only now does the collar get a version that the restore has lost.

    async def prune_history(self, step):
        world = self.world
        now_s = world.now_s - world.backend_lag_s
        for ranch in world.ranches:
            # Later checks need the events that the prune deletes, also those of a contact that is unsaved.
            if any(map(ranch.judge.has_unannounced_gap, ranch.model.collars)):
                await world.wait_for_contacts()
            await world.list_events(ranch)
        async with Database(self._database_url) as database:
            await prune_history(database, step.retention_s, world.epoch + now_s)
        world.prune_cutoff_s = max(world.prune_cutoff_s, now_s - step.retention_s)
        for ranch in world.ranches:
            for name in ranch.model.retired_dev_euis:
                world.devices[name].record_foreign_versions()  # Its versions may have been deleted.

    async def write_backup(self, _):
        world = self.world
        path = world.node.directory / f"backup-{len(self._backups)}.zip"
        async with Database(self._database_url) as database:
            await write_backup(database, path, self._fleet_key)
        states = [
            (ranch.model, ranch.snapshots, deepcopy(ranch.judge), list(ranch.escapes))
            for ranch in world.ranches
        ]
        versions = dict.fromkeys(world.devices, 0)
        for ranch in world.ranches:
            await check_ranch(world, ranch)
            versions |= {name: each["desired_version"] for name, each in ranch.collars.items()}
        # The backup includes which collars await a farmer since the previous restore, and what was told.
        name_sets = deepcopy(
            (world.ahead_names, world.warned_names, world.replanned_names, world.entered_names)
        )
        known_versions = dict(versions)
        for ranch in world.ranches:
            for name in ranch.model.retired_dev_euis:  # Its version of a release can still be undelivered.
                collar = await world.require_success(ranch, "GET", f"/collars/{name}")
                known_versions[name] = max(collar["desired_version"], *world.devices[name].list_versions())
        releases = world.area_releases, set(world.failed_undos)
        self._backups.insert(0, (path, states, versions, known_versions, name_sets, releases))

    async def restore_backup(self, step):
        if not self._backups:
            raise UnspecifiedError("there is no backup")
        world = self.world
        path, states, versions, known_versions, name_sets, releases = self._backups[
            step.age % len(self._backups)
        ]
        world.area_releases, world.failed_undos = releases
        async with Database(self._database_url) as database:
            if not step.keeps_uplink_orders:
                async with database.write() as connection:
                    await connection.execute(
                        "DELETE FROM contacts; UPDATE installation SET has_uplink_orders = false"
                    )
            await restore_backup(database, path, replace=True, fleet_key=self._fleet_key)
            query = "SELECT version_floor, has_uplink_orders FROM installation"
            [[world.version_floor, world.has_uplink_orders]] = await database.fetch(query)
        await asyncio.sleep(_RELOAD_DELAY_S)
        for ranch, (model, snapshots, judge, escapes) in zip(world.ranches, states, strict=True):
            world.set_model(ranch, model.advance_time(world.now_s))
            ranch.snapshots = snapshots
            ranch.collars = {}
            ranch.checked_plans = {}
            ranch.restored_change_count = len(model.changes)
            ranch.judge = deepcopy(judge)
            ranch.escapes = list(escapes)
            ranch.events, ranch.release_authors = [], []
            event_types = [event["type"] for event in await world.list_events(ranch)]
            ranch.checked_event_count = len(event_types)
            ranch.restored_release_count = event_types.count("ranch_released")
            await world.reset_reports(ranch, model.collars)
        for device in world.devices.values():
            device.record_restore()
        world.radio.groups.record_restore()
        world.restored_s = world.now_s
        world.advance_time(1)
        world.backup_versions = dict(versions)
        lost_names = {
            name for name, each in world.devices.items() if max(each.list_versions()) > known_versions[name]
        }
        world.ahead_names, world.warned_names, world.replanned_names, world.entered_names = (
            names - lost_names for names in name_sets
        )
        world.ahead_names |= lost_names
        world.released_names = set()
        for name, device in world.devices.items():
            world.lost_versions |= {
                (name, each) for each in device.list_versions() if each > known_versions[name]
            }
