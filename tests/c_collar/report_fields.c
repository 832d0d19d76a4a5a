/* The fields and formats of protocol 3 reports. */
#include "collar.h"

/* Keep the `position` of a report for the position and area fields, unless it is NULL. */
void record_position(const Point *position) {
    if (position) ram.last_valid_position = *position;
    if (position || DEFECT(invalid_fix_clears_area)) ram.has_valid_fix = position;
}

static uint32_t get_condition(void) {
    return ram.has_valid_time << 12 | MIN(flash.open_count, 2) << 10 | flash.membership.label << 3 |
           ram.group.is_heard << 2 | is_pulse_limit_reached() << 1 | is_motionless();
}

/* Return the bits of `field` that count as its value, which excludes containment, battery and receipts. */
uint64_t get_field_value(Field field) {
    const SecureElement *state = &secure_element;
    Point point = {ram.last_valid_position.x + LONGITUDE_LIMIT, ram.last_valid_position.y + LATITUDE_LIMIT};
    switch (field) {
    case FIELD_ENFORCEMENT: return (uint64_t)state->escape_count << 28 | flash.active.version;
    case FIELD_CONDITION: return get_condition();
    case FIELD_STORED_VERSION: return get_stored_version();
    case FIELD_POSITION: return (uint32_t)point.x << 16 | (point.y & 0xffff);
    case FIELD_AREA: return ram.has_valid_fix ? (uint64_t)(point.x >> 13 << 12 | point.y >> 13) : UINT64_MAX;
    case FIELD_EPOCH: return get_report_counter() >> 16;
    case FIELD_CAPABILITIES: return capabilities.field;
    case FIELD_FIRMWARE: return FIRMWARE_MAJOR_VERSION << 16;
    case FIELD_STIMULI: return state->cue_count << 14 | state->pulse_count;
    case FIELD_COMMAND_COUNTER: return state->command_counter;
    case FIELD_PUBLIC_KEY_ID: return state->has_public_key ? load_uint32(state->public_key) >> 16 : 0;
    default: return 0;
    }
}

static uint32_t compute_status_digest(void) {
    BitWriter status = {0};
    write_bits(&status, DEFECT(digest_omits_escape_count) ? 0 : secure_element.escape_count, 8);
    write_bits(&status, flash.active.version, 28);
    write_bits(&status, get_condition(), 13);
    write_bits(&status, DEFECT(digest_omits_stored_version) ? 0 : get_stored_version(), 28);
    return compute_crc(status.bytes, get_byte_count(&status)) & 0x7fff;
}

static void write_field(BitWriter *writer, Field field, const Telemetry *telemetry) {
    static const int value_bit_counts[FIELD_COUNT] = {
        [FIELD_CONDITION] = 13, [FIELD_STORED_VERSION] = 28,  [FIELD_POSITION] = 32,      [FIELD_AREA] = 25,
        [FIELD_EPOCH] = 16,     [FIELD_CAPABILITIES] = 24,    [FIELD_FIRMWARE] = 24,      [FIELD_STIMULI] = 32,
        [FIELD_COMMAND_COUNTER] = 32, [FIELD_PUBLIC_KEY_ID] = 16,
    };
    Point offset;
    write_bits(writer, get_field_value(field), value_bit_counts[field]);
    switch (field) {
    case FIELD_EPOCH:
        write_bits(writer, telemetry->battery_percent, 7);
        break;
    case FIELD_ENFORCEMENT:
        write_bits(writer, telemetry->containment, 2);
        write_bits(writer, secure_element.escape_count, 8);
        write_bits(writer, flash.active.version, 28);
        break;
    case FIELD_GROUP_PROGRESS:
        write_bits(writer, compute_status_digest(), 15);
        write_group_progress(writer);
        break;
    case FIELD_ACTIVE_RECEIPT:
        write_version(writer, flash.active.version);
        write_bits(writer, compute_receipt(DOMAIN_ACTIVE, &flash.active), 32);
        break;
    case FIELD_STORED_RECEIPT:
        write_version(writer, get_stored_version());
        write_bits(writer, compute_receipt(DOMAIN_STORED, &flash.stored[flash.stored_count - 1]), 32);
        break;
    case FIELD_PROGRESS:
        write_progress(writer);
        break;
    case FIELD_WIDE_BRIEF:
        write_bits(writer, compute_status_digest(), 15);
        write_bits(writer, telemetry->containment, 2);
        write_field(writer, FIELD_POSITION, telemetry);
        break;
    case FIELD_BRIEF:
        find_offset(telemetry, &offset);
        write_bits(writer, compute_status_digest(), 15);
        write_bits(writer, offset.x << 12 | offset.y, 24);
        break;
    default:
        break;
    }
}

/* Pad the report in `writer` and append its tag, which also covers `point` unless that is NULL. */
static void append_tag(BitWriter *writer, const Point *point) {
    writer->bit_count = 8 * get_byte_count(writer);
    BitWriter data = *writer;
    if (point && !DEFECT(report_tag_omits_point)) write_point(&data, *point);
    uint32_t counter = get_report_counter() & (DEFECT(report_tag_covers_16_counter_bits) ? 0xffff : UINT32_MAX);
    write_bits(writer, compute_tag(DOMAIN_REPORT, 0, counter, data.bytes, get_byte_count(&data)), 32);
}

bool is_tagged(Field field) { return field < FIELD_ACTIVE_RECEIPT || field > FIELD_PROGRESS; }

/* Encode a report of any format but the whole one. */
BitWriter encode_field_report(Field field, const Telemetry *telemetry) {
    BitWriter writer = {0};
    if (field == FIELD_BRIEF) write_bits(&writer, 1, 1);
    else if (field == FIELD_ENFORCEMENT) write_bits(&writer, 1, 2);
    else write_bits(&writer, field, 7);
    if (is_tagged(field)) write_bits(&writer, get_report_counter(), 16);
    write_field(&writer, field, telemetry);
    bool covers_point = field == FIELD_POSITION || field == FIELD_WIDE_BRIEF;
    if (is_tagged(field)) append_tag(&writer, covers_point ? telemetry->position : NULL);
    return writer;
}

BitWriter encode_whole_report(const WholeReport *content, const Telemetry *telemetry) {
    BitWriter writer = {0};
    write_bits(&writer, 1, 3);
    write_bits(&writer, get_report_counter(), 16);
    write_bits(&writer, telemetry->containment, 2);
    write_bits(&writer, secure_element.escape_count, 8);
    write_field(&writer, FIELD_CONDITION, telemetry);
    write_bits(&writer, content->has_receipts, 1);
    write_small_version(&writer, flash.active.version);
    if (content->has_receipts && flash.active.version)
        write_bits(&writer, compute_receipt(DOMAIN_ACTIVE, &flash.active), 32);
    write_stored_moves(&writer, content->has_receipts, content->earlier_receipt_count);
    write_progress(&writer);
    write_bits(&writer, has_group_progress(), 1);
    if (has_group_progress()) write_group_progress(&writer);
    write_position(&writer, content->is_relative, telemetry);
    write_bits(&writer, content->details != 0, 1);
    for (Field field = FIELD_EPOCH; content->details && field <= FIELD_PUBLIC_KEY_ID; field++)
        write_bits(&writer, content->details >> field, 1);
    for (Field field = FIELD_EPOCH; field <= FIELD_PUBLIC_KEY_ID; field++)
        if (content->details >> field & 1) write_field(&writer, field, telemetry);
    append_tag(&writer, NULL);
    return writer;
}
