"""The radio links of one collar: log-distance path loss, fixed shadowing, fading and burst loss."""

from math import dist, log10
from random import Random

from cuesta.simulator.scenario import RadioSettings
from cuesta.simulator.world.projection import Position

MIN_DISTANCE_M = 10.0  # The height of a gateway's mast.


def compute_path_loss_db(distance_m: float, radio: RadioSettings) -> float:
    return radio.path_loss_1km_db + 10 * radio.path_loss_exponent * log10(
        max(distance_m, MIN_DISTANCE_M) / 1000
    )


def compute_loss_transitions(radio: RadioSettings) -> tuple[float, float]:
    """Return the probability that a link loses a frame: after one that it did not lose, and after a loss."""
    probability, burst_frames = radio.frame_loss_probability, radio.loss_burst_frames
    if burst_frames == 1:
        return probability, probability
    return probability / (burst_frames * (1 - probability)), 1 - 1 / burst_frames


class BurstLoss:
    """A two-state Gilbert chain per link, which takes one step per frame and loses it in the bad state."""

    __slots__ = ("_entry_probability", "_persistence_probability", "_random_generator", "_states")

    def __init__(self, radio: RadioSettings, link_count: int, random_generator: Random) -> None:
        self._entry_probability, self._persistence_probability = compute_loss_transitions(radio)
        self._random_generator = random_generator
        self._states = [random_generator.random() < radio.frame_loss_probability for _ in range(link_count)]

    def draw_loss(self, link_index: int) -> bool:
        probability = self._persistence_probability if self._states[link_index] else self._entry_probability
        is_lost = self._states[link_index] = self._random_generator.random() < probability
        return is_lost


class Links:
    """Lists are indexed by gateway. Path loss and shadowing are the same in both directions."""

    def __init__(
        self,
        radio: RadioSettings,
        position: Position,
        gateway_positions: list[Position],
        shadowing_db: list[float],
        random_generator: Random,
    ) -> None:
        self._radio = radio
        self._gateway_positions = gateway_positions
        self._shadowing_db = shadowing_db
        self._random_generator = random_generator
        self.uplink_loss = BurstLoss(radio, len(gateway_positions), random_generator)
        self.downlink_loss = BurstLoss(radio, len(gateway_positions), random_generator)
        self.set_position(position)

    def set_position(self, position: Position) -> None:
        self._position = position
        self.mean_losses_db = [
            compute_path_loss_db(dist(position, gateway_position), self._radio) + shadowing_db
            for gateway_position, shadowing_db in zip(
                self._gateway_positions, self._shadowing_db, strict=True
            )
        ]

    def draw_received_power_dbm(self, gateway_index: int, eirp_dbm: float) -> float:
        return self._draw_faded_power_dbm(eirp_dbm - self.mean_losses_db[gateway_index])

    def draw_power_from_position_dbm(self, position: Position, eirp_dbm: float) -> float:
        """Draw the power of a transmitter that is no gateway. Its link has no shadowing."""
        return self._draw_faded_power_dbm(
            eirp_dbm - compute_path_loss_db(dist(position, self._position), self._radio)
        )

    def _draw_faded_power_dbm(self, mean_dbm: float) -> float:
        return mean_dbm + self._random_generator.gauss(0, self._radio.fading_sigma_db)
