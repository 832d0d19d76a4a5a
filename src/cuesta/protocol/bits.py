"""Bit streams, most significant bit first, and the integer codes that all messages share."""

SHORT_VERSION_BITS = 20
LONG_VERSION_BITS = 28
SMALL_VERSION_BITS = 13


class DecodeError(ValueError):
    """A payload does not follow the wire format."""


def zigzag_encode(value: int) -> int:
    """Map 0, -1, 1, -2, ... to 0, 1, 2, 3, ..."""
    return 2 * value if value >= 0 else -2 * value - 1


class BitWriter:
    __slots__ = ("_value", "bit_count")

    def __init__(self) -> None:
        self._value = 0
        self.bit_count = 0

    def write(self, value: int, width: int) -> None:
        if not 0 <= value < 1 << width:
            raise ValueError(f"value {value} does not fit in {width} unsigned bits")
        self._value = self._value << width | value
        self.bit_count += width

    def extend(self, other: "BitWriter") -> None:
        self.write(other._value, other.bit_count)

    def write_version(self, version: int) -> None:
        is_long = version >= 1 << SHORT_VERSION_BITS
        self.write(is_long, 1)
        self.write(version, LONG_VERSION_BITS if is_long else SHORT_VERSION_BITS)

    def write_small_version(self, version: int) -> None:
        if version < 1 << SMALL_VERSION_BITS:
            self.write(version, 1 + SMALL_VERSION_BITS)
        else:
            self.write(1, 1)
            self.write_version(version)

    def write_bytes(self, data: bytes) -> None:
        self.write(int.from_bytes(data), 8 * len(data))

    def write_rice(self, value: int, parameter: int) -> None:
        """Write a signed `value` as a unary quotient and a remainder of `parameter` bits."""
        quotient, remainder = divmod(zigzag_encode(value), 1 << parameter)
        self.write(1, quotient + 1)
        self.write(remainder, parameter)

    def to_bytes(self) -> bytes:
        """Return the stream, padded with zero bits to a whole byte."""
        return (self._value << -self.bit_count % 8).to_bytes((self.bit_count + 7) // 8)


class BitReader:
    __slots__ = ("_remaining_bits", "_value")

    def __init__(self, data: bytes) -> None:
        self._value = int.from_bytes(data)
        self._remaining_bits = 8 * len(data)

    def read(self, width: int) -> int:
        self._remaining_bits = remaining_bits = self._remaining_bits - width
        if remaining_bits < 0:
            raise DecodeError("payload is truncated")
        return self._value >> remaining_bits & (1 << width) - 1

    def read_version(self) -> int:
        return self.read(LONG_VERSION_BITS if self.read(1) else SHORT_VERSION_BITS)

    def read_small_version(self) -> int:
        return self.read_version() if self.read(1) else self.read(SMALL_VERSION_BITS)

    def read_bytes(self, byte_count: int) -> bytes:
        return self.read(8 * byte_count).to_bytes(byte_count)

    def read_rice(self, parameter: int) -> int:
        quotient = 0
        while not self.read(1):
            quotient += 1
        unsigned = quotient << parameter | self.read(parameter)
        return unsigned >> 1 ^ -(unsigned & 1)

    def read_remaining_bytes(self) -> bytes:
        """Read at least one byte. The stream must be at a byte boundary."""
        return self.read_bytes(max(self.remaining_byte_count, 1))

    @property
    def remaining_byte_count(self) -> int:
        return self._remaining_bits // 8

    def read_padding(self) -> None:
        """Require that only the zero bits of a final partial byte remain."""
        if self._remaining_bits >= 8 or self._value & (1 << self._remaining_bits) - 1:
            raise DecodeError("payload has trailing data")
