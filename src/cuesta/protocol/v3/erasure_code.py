"""A systematic Reed-Solomon code over GF(2^8): any k fragments of a message of k blocks give every other."""

from collections.abc import Mapping
from functools import cache

_POLYNOMIAL = 0x11B
_GROUP_ORDER = 255


def _list_powers() -> list[int]:
    """Return the powers of the generator 3."""
    powers = [1]
    while len(powers) < _GROUP_ORDER:
        product = powers[-1] ^ powers[-1] << 1
        powers.append(product ^ _POLYNOMIAL * (product >> 8))
    return powers


_POWERS = _list_powers()
_LOGARITHMS = {power: exponent for exponent, power in enumerate(_POWERS)}


def compute_fragment(fragments: Mapping[int, bytes], index: int) -> bytes:
    """Return fragment `index` by Lagrange interpolation. `fragments` has k of equal size, by index."""
    if index in fragments:
        return fragments[index]
    result = 0
    for held_index, data in fragments.items():
        exponent = sum(
            _LOGARITHMS[index ^ other_index] - _LOGARITHMS[held_index ^ other_index]
            for other_index in fragments
            if other_index != held_index
        )
        result ^= int.from_bytes(data.translate(_build_product_table(exponent % _GROUP_ORDER)))
    return result.to_bytes(len(data))


def join_fragments(fragments: Mapping[int, bytes]) -> bytes:
    """Return the padded message."""
    return b"".join(compute_fragment(fragments, index) for index in range(len(fragments)))


def split_message(message: bytes, max_block_bytes: int) -> tuple[bytes, ...]:
    """Return the fewest blocks of equal size, which are fragments 0 to k - 1."""
    block_count = -(-len(message) // max_block_bytes)
    size = -(-len(message) // block_count)
    return tuple(
        message[index * size : (index + 1) * size].ljust(size, b"\0") for index in range(block_count)
    )


@cache
def _build_product_table(exponent: int) -> bytes:
    """Return the product of each byte and the generator to the power of `exponent`."""
    products = (_POWERS[(_LOGARITHMS[value] + exponent) % _GROUP_ORDER] for value in range(1, 256))
    return bytes([0, *products])
