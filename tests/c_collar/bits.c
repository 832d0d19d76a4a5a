/* Bit packing and the common fields. */
#include "collar.h"

uint32_t read_bits(BitReader *reader, int bit_count) {
    if (reader->offset + bit_count > reader->bit_count) reader->is_malformed = true;
    if (reader->is_malformed) return 0;
    uint32_t value = 0;
    for (int i = 0; i < bit_count; i++, reader->offset++)
        value = value << 1 | (reader->bytes[reader->offset / 8] >> (7 - reader->offset % 8) & 1);
    return value;
}

uint32_t read_version(BitReader *reader) {
    bool is_long = read_bits(reader, 1);
    uint32_t version = read_bits(reader, is_long ? 28 : 20);
    if (DEFECT(rejects_overlong_version) && is_long && version < 1 << 20) reader->is_malformed = true;
    return DEFECT(truncates_version_to_24_bits) ? version & 0xffffff : version;
}

uint32_t read_small_version(BitReader *reader) {
    if (!read_bits(reader, 1)) return read_bits(reader, 13);
    uint32_t version = read_version(reader);
    if (DEFECT(rejects_overlong_small_version) && version < 1 << 13) reader->is_malformed = true;
    return version;
}

int64_t read_rice(BitReader *reader, int k) {
    int64_t quotient = 0;
    while (!read_bits(reader, 1) && !reader->is_malformed) quotient++;
    if (DEFECT(limits_rice_quotient_to_31) && quotient > 31) reader->is_malformed = true;
    int64_t value = quotient << k | read_bits(reader, k);
    if (DEFECT(decodes_rice_in_32_bits)) value = (uint32_t)value;
    return value & 1 ? -(value + 1) / 2 : value / 2;
}

void write_bits(BitWriter *writer, uint32_t value, int bit_count) {
    for (int i = bit_count - 1; i >= 0; i--, writer->bit_count++)
        writer->bytes[writer->bit_count / 8] |= (value >> i & 1) << (7 - writer->bit_count % 8);
}

void write_version(BitWriter *writer, uint32_t version) {
    bool is_long = version >= (1u << 20) + DEFECT(long_version_off_by_one);
    write_bits(writer, is_long, 1);
    write_bits(writer, version, is_long ? 28 : 20);
}

void write_small_version(BitWriter *writer, uint32_t version) {
    bool is_long = version >= (1u << 13) + DEFECT(small_version_off_by_one);
    write_bits(writer, is_long, 1);
    if (is_long) write_version(writer, version);
    else write_bits(writer, version, 13);
}

void write_point(BitWriter *writer, Point point) {
    write_bits(writer, point.x + LONGITUDE_LIMIT, 26);
    write_bits(writer, point.y + LATITUDE_LIMIT, 25);
}

int get_byte_count(const BitWriter *writer) { return (writer->bit_count + 7) / 8; }

uint32_t load_uint32(const uint8_t *bytes) {
    return (uint32_t)bytes[0] << 24 | bytes[1] << 16 | bytes[2] << 8 | bytes[3];
}

void store_uint32(uint8_t *bytes, uint32_t value) {
    for (int i = 0; i < 4; i++) bytes[i] = value >> (24 - 8 * i);
}
