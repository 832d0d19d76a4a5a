"""A simulated copy of one observed radio cell.

Its collars have made-up identities and keys. Their links are drawn from each herd's observed distribution,
and do not depend on position.
"""

from collections.abc import Sequence
from dataclasses import replace as replace_fields
from itertools import count
from statistics import fmean, median_low

from msgspec.structs import replace
from shapely import Polygon

from cuesta.forecast import link_model
from cuesta.forecast.inputs import ForecastInput, ObservedGateway, ObservedHerd, ObservedRanch
from cuesta.protocol.capabilities import Capabilities
from cuesta.protocol.collar import Collar
from cuesta.protocol.fence import Fence, Point, convert_to_degrees
from cuesta.protocol.flash import Flash
from cuesta.protocol.v3.collar import Protocol3Collar
from cuesta.protocol.v3.commands import SetMembership, build_command_payload
from cuesta.protocol.v3.signatures import derive_signing_key
from cuesta.reconciler.links.survey import LinkCounts, sum_counts
from cuesta.simulator.in_process import EPOCH, FLEET_KEY, CellRun
from cuesta.simulator.scenario import EditWave, NetworkServerSettings, RadioSettings, Scenario
from cuesta.simulator.world.edit_plan import PlannedEdit
from cuesta.simulator.world.fence_shapes import SQUARE_METRES_PER_HECTARE, draw_new_ring
from cuesta.simulator.world.layout import CellLayout, CollarLayout, GatewayLayout, HerdLayout, RanchLayout
from cuesta.simulator.world.projection import Projection
from cuesta.simulator.world.propagation import compute_path_loss_db
from cuesta.simulator.world.randomness import create_stream

MAX_LATENCY_S = 12 * 3600.0

_WARM_UP_S = 330.0  # The reconciler first hears every collar.
_FORMATION_S = 700.0  # The reconciler has formed its groups by then.
_GROUP_WARM_UP_S = 2000.0  # By this time, the members have reported that they hear group frames.
_CALIBRATION_S = 1000.0
_OUT_OF_RANGE_DB = 200.0
_KEY = bytes(16)
_ORIGIN = 0.0, 0.0
_MIN_AREA_HA = 1.0


class CellModel:
    def __init__(self, forecast: ForecastInput, ranches: Sequence[ObservedRanch]) -> None:
        self._spread_s = forecast.spread_s
        self.herds = {
            (ranch.ranch_id, herd.herd_id): herd
            for ranch in ranches
            for herd in ranch.herds
            if herd.observations
        }
        observations = [observation for herd in self.herds.values() for observation in herd.observations]
        self._has_groups = any(observation.has_heard_group for observation in observations)
        self._warm_up_s = _GROUP_WARM_UP_S if self._has_groups else _WARM_UP_S
        gateway_ids = sorted(
            {gateway_id for observation in observations for gateway_id in observation.signals_dbm}
        )
        self._gateways = {
            gateway_id: forecast.gateways.get(gateway_id, ObservedGateway()) for gateway_id in gateway_ids
        }
        learned_limits = [gateway.learned_downlink_limit for gateway in self._gateways.values()]
        settings = ranches[0].settings or forecast.settings
        limit = settings.max_downlinks_per_minute or median_low([*filter(None, learned_limits)] or [0])
        self._settings = settings = replace_fields(settings, max_downlinks_per_minute=limit)
        counts = sum_counts(ranch.link_counts for ranch in ranches)
        radio = RadioSettings(
            region=settings.region,
            min_spreading_factor=median_low(observation.spreading_factor for observation in observations),
            rx2_spreading_factor=settings.rx2_spreading_factor,
            max_downlinks_per_minute=limit,
            duty_cycle_model=settings.duty_cycle_model,
            channel_count=_count_channels(ranches),
        )
        self._radio = radio = link_model.estimate_fading(radio, counts)
        self._links = {
            key: link_model.estimate_herd_links(radio, herd, counts) for key, herd in self.herds.items()
        }
        self._radio = link_model.estimate_loss(self._fit_path_loss(), counts, self._survey_without_loss())

    def predict_loss_db(self, herd: ObservedHerd, gateway_location: Point) -> float:
        if herd.center is None:
            return _OUT_OF_RANGE_DB
        return compute_path_loss_db(link_model.measure_link_m(herd.center, gateway_location), self._radio)

    def simulate_moves(
        self, seed: int, *, new_gateway: Point | None = None, is_planned: bool = False
    ) -> dict[tuple[str, str], list[float]]:
        """Return each collar's time until it has acknowledged its move, by ranch id and herd id."""
        moves = []
        start_times_s = self._draw_start_times(seed)
        for (ranch_id, herd_id), herd in self.herds.items():
            if move := herd.move:
                start_s = start_times_s.pop() if move.start_s is None else move.start_s
                moves.append(
                    (self._warm_up_s + start_s, ranch_id, herd_id, move.fence or _draw_fence(herd, seed))
                )
        end_s = max(move[0] for move in moves) + MAX_LATENCY_S
        edits = {
            PlannedEdit(
                index, 0, ranch_id, herd_id, at_s, fence.rings[0], False, end_s if is_planned else None, True
            ): fence
            for index, (at_s, ranch_id, herd_id, fence) in enumerate(sorted(moves, key=lambda move: move[0]))
        }
        run = self._create_run(self._radio, seed, list(edits), new_gateway)
        # Groups, and the accounting of other downlinks behind ChirpStack, depend on the idle reports.
        run.mutes_idle_collars = not (self._has_groups or self._settings.reads_downlink_counters)
        for edit, fence in edits.items():
            run.advance(edit.at_s)
            run.save_edit(edit, fence)
        while run.cell.time_s < end_s and not (
            run.cell.is_converged()
            or (is_planned and not any(reconciler.pending_count for reconciler in run.reconcilers.values()))
        ):
            run.advance(run.cell.time_s + 60)
        return {
            (result.edit.ranch_id, result.edit.herd_id): [
                assignment.delivered_at_s - result.edit.at_s for assignment in result.assignments
            ]
            for result in run.cell.get_result().edits
        }

    def _draw_start_times(self, seed: int) -> list[float]:
        """Return the expected order statistics of the unknown times, shuffled. An odd `seed` reverses them.

        Random times would add the variance of a few runs to that of the real dawn.
        """
        move_count = sum(herd.move.start_s is None for herd in self.herds.values() if herd.move)
        times_s = [self._spread_s * (index + 1) / (move_count + 1) for index in range(move_count)]
        create_stream(seed // 2, "start").shuffle(times_s)
        return times_s[::-1] if seed % 2 else times_s

    def _fit_path_loss(self) -> RadioSettings:
        samples = [
            (link_model.measure_link_m(herd.center, location), loss_db)
            for key, herd in self.herds.items()
            for gateway_id, loss_db in self._links[key].mean_losses_db.items()
            if herd.center and (location := self._gateways[gateway_id].location)
        ]
        return link_model.fit_path_loss(self._radio, samples)

    def _survey_without_loss(self) -> LinkCounts:
        # A cell runs only while it has an edit to deliver, so it gets one that is never saved.
        edit = PlannedEdit(0, 0, *next(iter(self.herds)), MAX_LATENCY_S, (), False, None, False)
        run = self._create_run(replace(self._radio, frame_loss_probability=0), 0, [edit], None)
        run.advance(run.cell.time_s + _CALIBRATION_S)
        return sum_counts(reconciler.link_survey.counts for reconciler in run.reconcilers.values())

    def _create_run(
        self, radio: RadioSettings, seed: int, edits: list[PlannedEdit], new_gateway: Point | None
    ) -> CellRun:
        settings = self._settings
        server = NetworkServerSettings(
            dialect=settings.network_server,
            enforce_duty_cycle=settings.is_duty_cycle_enforced,
            basics_station=settings.basics_station,
            rx_window=settings.rx_window,  # type: ignore[arg-type]
        )
        scenario = Scenario(
            "forecast",
            seed,
            radio=replace(radio, path_loss_1km_db=0, path_loss_exponent=0),
            network_server=server,
        )
        layout = self._build_layout(scenario, new_gateway)
        run = CellRun(scenario, layout, edits, settings)
        if self._has_groups:
            run.advance(_FORMATION_S)
            _install_memberships(run, layout)
        return run

    def _build_layout(self, scenario: Scenario, new_gateway: Point | None) -> CellLayout:
        serials = count()
        ranches = {ranch_id: RanchLayout(ranch_id, "", [], [], [], []) for ranch_id, _ in self.herds}
        for (ranch_id, herd_id), herd in self.herds.items():
            links = self._links[ranch_id, herd_id]
            losses_db = [
                links.mean_losses_db.get(gateway_id, _OUT_OF_RANGE_DB) for gateway_id in self._gateways
            ]
            if new_gateway:
                losses_db.append(self.predict_loss_db(herd, new_gateway))
            collars = []
            for capabilities in _list_effective_capabilities(herd):
                firmware = _create_firmware(f"{next(serials):016X}", capabilities)
                firmware.flash = Flash(library=herd.held_fences[: firmware.capabilities.library_size])
                # A stream of its own keeps a collar's other links the same beside a new gateway.
                random_generator = create_stream(scenario.seed, firmware.dev_eui)
                first_uplink_s = random_generator.uniform(0, scenario.collar.idle_interval_s)
                shadowing_db = [
                    random_generator.gauss(loss_db, links.shadowing_sigma_db) for loss_db in losses_db
                ]
                collars.append(
                    CollarLayout(
                        firmware.dev_eui,
                        "",
                        _ORIGIN,
                        first_uplink_s,
                        key=_KEY,
                        firmware=firmware,
                        shadowing_db=shadowing_db,
                    )
                )
            ranches[ranch_id].herds.append(HerdLayout(herd_id, _ORIGIN, collars))
        first_ranch = next(iter(ranches.values()))
        first_ranch.gateways.extend(
            GatewayLayout(f"gateway-{index}", f"{index:016X}", first_ranch.ranch_id, _ORIGIN)
            for index in range(len(self._gateways) + bool(new_gateway))
        )
        return CellLayout(0, Projection.from_degrees(*_ORIGIN), list(ranches.values()))


def _create_firmware(dev_eui: str, capabilities: Capabilities | None) -> Collar:
    if capabilities and capabilities.is_protocol_3:
        return Protocol3Collar(dev_eui, _KEY, derive_signing_key(FLEET_KEY).public_key, capabilities)
    return Collar(dev_eui, _KEY, capabilities)


def _list_effective_capabilities(herd: ObservedHerd) -> list[Capabilities | None]:
    """Leave the groups capability to only as many collars as hear group frames in the real herd."""
    member_count = round(
        len(herd.capabilities) * fmean(observation.has_heard_group for observation in herd.observations)
    )
    capable_indices = [
        index
        for index, capabilities in enumerate(herd.capabilities)
        if capabilities and capabilities.has_signed_groups
    ]
    excess_indices = set(capable_indices[member_count:])
    return [
        replace(capabilities, groups=False) if capabilities and index in excess_indices else capabilities
        for index, capabilities in enumerate(herd.capabilities)
    ]


def _install_memberships(run: CellRun, layout: CellLayout) -> None:
    """The real collars are members already, so their copies do not wait for set-ups over the radio."""
    now = EPOCH + run.cell.time_s
    for ranch in layout.ranches:
        members = run.reconcilers[ranch.ranch_id].groups.roster.members
        for herd in ranch.herds:
            for collar in herd.collars:
                if isinstance(collar.firmware, Protocol3Collar) and (member := members.get(collar.dev_eui)):
                    command = SetMembership(member.membership)
                    payload = build_command_payload(_KEY, collar.dev_eui, int(now) + 1, command)
                    collar.firmware.receive_downlink(payload, now)


def _count_channels(ranches: Sequence[ObservedRanch]) -> int:
    frequencies_hz = [
        observation.frequency_hz
        for ranch in ranches
        for herd in ranch.herds
        for observation in herd.observations
    ]
    default_count = RadioSettings().channel_count
    # A few uplinks cannot have used all channels.
    return (
        min(len(set(frequencies_hz)), default_count)
        if len(frequencies_hz) > 5 * default_count
        else default_count
    )


def _draw_fence(herd: ObservedHerd, seed: int) -> Fence:
    """Draw a new paddock with the corner count and area of the herd's latest, which decide its size."""
    wave = EditWave()
    projection = Projection.from_degrees(*convert_to_degrees(herd.center or (0, 0)))
    if herd.held_fences:
        fence = herd.held_fences[0]
        area_m2 = Polygon([projection.to_position(corner) for corner in fence.rings[0]]).area
        area_ha = max(area_m2 / SQUARE_METRES_PER_HECTARE, _MIN_AREA_HA)
        wave = EditWave(corner_count=(len(fence.corners), len(fence.corners)), area_ha=(area_ha, area_ha))
    return Fence((draw_new_ring(wave, _ORIGIN, projection, create_stream(seed, "fence", herd.herd_id)),))
