/* Protocol 1, partial and protocol 2 reports. */
#include "collar.h"

typedef enum { KIND_SHORT, KIND_TAGGED, KIND_FULL, KIND_ANNOUNCEMENT } ReportKind;

void write_progress(BitWriter *writer) {
    int state = ram.fragment_bitmap ? 1 : ram.failure_state;
    write_bits(writer, state, 2);
    if (!state) return;
    write_version(writer, ram.transfer.version);
    write_bits(writer, ram.transfer.is_raw, 1);
    write_bits(writer, ram.transfer.fragment_count - 1, 3);
    write_bits(writer, ram.fragment_bitmap, ram.transfer.fragment_count);
}

static BitWriter encode_section(int section, const Telemetry *telemetry) {
    BitWriter writer = {0};
    switch (section) {
    case SECTION_ACTIVE:
        write_version(&writer, flash.active.version);
        write_bits(&writer, flash.active.version ? compute_receipt(DOMAIN_ACTIVE, &flash.active) : 0, 32);
        write_bits(&writer, telemetry->containment, 2);
        break;
    case SECTION_PROGRESS:
        write_progress(&writer);
        break;
    case SECTION_STORED:
        write_bits(&writer, flash.stored_count > 0, 1);
        if (!flash.stored_count) break;
        write_version(&writer, flash.stored[flash.stored_count - 1].version);
        write_bits(&writer, compute_receipt(DOMAIN_STORED, &flash.stored[flash.stored_count - 1]), 32);
        break;
    case SECTION_TELEMETRY:
        write_bits(&writer, telemetry->position != NULL, 1);
        if (telemetry->position) write_point(&writer, *telemetry->position);
        write_bits(&writer, telemetry->battery_percent, 7);
    }
    return writer;
}

static unsigned get_presence_bit(int section) { return 8u >> section; }

static BitWriter join_sections(const BitWriter *sections, unsigned presence) {
    BitWriter writer = {0};
    write_bits(&writer, presence, 4);
    for (int section = 0; section < SECTION_COUNT; section++) {
        if (!(presence & get_presence_bit(section))) continue;
        BitReader reader = {.bytes = sections[section].bytes, .bit_count = sections[section].bit_count};
        while (reader.offset < reader.bit_count) write_bits(&writer, read_bits(&reader, 1), 1);
    }
    return writer;
}

/* Write the section indexes to `candidates` in priority order, with repetitions, and return their count. */
static int rank_sections(const BitWriter *sections, int *candidates) {
    int count = 0;
    if (ram.fragment_bitmap || (ram.acknowledgement_counter && ram.failure_state))
        candidates[count++] = SECTION_PROGRESS;
    else if (ram.acknowledgement_counter) candidates[count++] = flash.stored_count ? SECTION_STORED : SECTION_ACTIVE;
    if (DEFECT(ignores_awaited_section)) count = 0;
    for (int i = 0; i < SECTION_COUNT && !DEFECT(ignores_changed_sections); i++) {
        int section = DEFECT(ranks_changed_sections_in_table_order) ? i : ram.section_queue[i];
        bool has_changed = memcmp(&sections[section], &ram.last_sections[section], sizeof(BitWriter));
        if (has_changed && section != SECTION_TELEMETRY) candidates[count++] = section;
    }
    memcpy(candidates + count, ram.section_queue, sizeof ram.section_queue);
    return count + SECTION_COUNT;
}

static void requeue_section(int section) {
    int count = 0;
    for (int i = 0; i < SECTION_COUNT; i++)
        if (ram.section_queue[i] != section) ram.section_queue[count++] = ram.section_queue[i];
    ram.section_queue[SECTION_COUNT - 1] = section;
}

static BitWriter send_protocol_1_report(int size_limit, const Telemetry *telemetry) {
    BitWriter sections[SECTION_COUNT];
    for (int section = 0; section < SECTION_COUNT; section++) sections[section] = encode_section(section, telemetry);
    BitWriter complete_report = join_sections(sections, 15);
    if (!capabilities.is_protocol_2 && get_byte_count(&complete_report) <= size_limit) {
        if (DEFECT(complete_report_marks_sections_sent)) memcpy(ram.last_sections, sections, sizeof sections);
        return complete_report;
    }

    int candidates[2 * SECTION_COUNT], candidate_count = rank_sections(sections, candidates);
    int free_bits = 8 * size_limit - 4, added_count = 0;
    unsigned presence = 0;
    for (int i = 0; i < candidate_count && added_count < 3 + DEFECT(partial_report_has_four_sections); i++) {
        int section = candidates[i];
        if (presence & get_presence_bit(section) || sections[section].bit_count > free_bits) continue;
        presence |= get_presence_bit(section);
        free_bits -= sections[section].bit_count;
        added_count++;
        ram.last_sections[section] = sections[section];
        if (!DEFECT(section_queue_never_rotates)) requeue_section(section);
    }
    return join_sections(sections, presence);
}

/* Return the fields whose change calls for an announcement, packed into one integer. */
static uint32_t get_status_bits(void) { return ram.has_valid_time << 2 | MIN(flash.open_count, 2); }

/* Return the stored move of the earlier receipt at `index` in the next report. */
const Move *get_earlier_move(int index) {
    int earlier_count = flash.stored_count - 1, start = 0;
    while (start < earlier_count && flash.stored[start].version <= ram.last_earlier_version) start++;
    return &flash.stored[(start + index) % earlier_count];
}

void write_stored_moves(BitWriter *writer, bool has_receipts, int earlier_receipt_count) {
    write_bits(writer, flash.stored_count > 0, 1);
    if (!flash.stored_count) return;
    const Move *newest = &flash.stored[flash.stored_count - 1];
    write_small_version(writer, newest->version);
    if (!has_receipts) return;
    write_bits(writer, compute_receipt(DOMAIN_STORED, newest), 32);
    write_bits(writer, earlier_receipt_count, 3);
    for (int i = 0; i < earlier_receipt_count; i++) {
        write_small_version(writer, get_earlier_move(i)->version);
        write_bits(writer, compute_receipt(DOMAIN_STORED, get_earlier_move(i)), 32);
    }
}

/* Find the two 12-bit values of a relative position. Return false unless the fix is contained and they are in range. */
bool find_offset(const Telemetry *telemetry, Point *offset) {
    if (!telemetry->position) return false;
    Point position = *telemetry->position, origin = flash.active.fence.corners[0];
    int32_t x = position.x - origin.x, y = position.y - origin.y;
    if (!DEFECT(relative_position_ignores_antimeridian)) x = reduce_longitude(x);
    int minimum = -2048 + DEFECT(relative_minimum_off_by_one), maximum = 2047 + DEFECT(relative_maximum_off_by_one);
    bool is_contained = telemetry->containment == CONTAINED ||
                        (DEFECT(escaped_position_is_relative) && telemetry->containment == ESCAPED);
    *offset = (Point){x + 2048, y + 2048};
    return is_contained && MIN(x, y) >= minimum && x <= maximum && y <= maximum;
}

void write_position(BitWriter *writer, bool allows_offset, const Telemetry *telemetry) {
    Point offset;
    if (!telemetry->position) {
        write_bits(writer, 0, 2);
    } else if (allows_offset && find_offset(telemetry, &offset)) {
        write_bits(writer, 1, 2);
        write_bits(writer, offset.x << 12 | offset.y, 24);
    } else {
        write_bits(writer, 1, 1);
        write_point(writer, *telemetry->position);
    }
}

static BitWriter encode_protocol_2_report(ReportKind kind, int receipt_count, const Telemetry *telemetry) {
    BitWriter writer = {0};
    write_bits(&writer, 0, 4);
    write_bits(&writer, get_status_bits(), 3);
    write_bits(&writer, kind, 2);
    if (kind != KIND_ANNOUNCEMENT) {
        write_bits(&writer, telemetry->containment, 2);
        write_small_version(&writer, flash.active.version);
        if (flash.active.version && kind != KIND_SHORT)
            write_bits(&writer, compute_receipt(DOMAIN_ACTIVE, &flash.active), 32);
        write_progress(&writer);
        write_stored_moves(&writer, kind != KIND_SHORT, receipt_count);
        write_position(&writer, kind != KIND_FULL, telemetry);
    }
    if (kind == KIND_FULL) write_bits(&writer, telemetry->battery_percent, 7);
    if (kind >= KIND_FULL) write_bits(&writer, capabilities.field, 24);
    return writer;
}

static bool is_full_report_due(void) {
    return ram.full_report_count < (DEFECT(sends_one_full_report_at_boot) ? 1 : 3) ||
           ram.timer - ram.last_full_report_at >= 1440 + DEFECT(full_report_period_off_by_one);
}

static ReportKind select_kind(void) {
    if (is_full_report_due() || !(capabilities.has_short_reports || DEFECT(sends_unsupported_short_reports)))
        return KIND_FULL;
    if (!flash.active.version && !ram.fragment_bitmap && !DEFECT(version_zero_report_is_short)) return KIND_FULL;
    return ram.tag_counter && (!ram.fragment_bitmap || DEFECT(tags_report_during_transfer)) ? KIND_TAGGED : KIND_SHORT;
}

static bool is_announcement_due(void) {
    if (ram.fragment_bitmap || (ram.acknowledgement_counter && !DEFECT(announces_while_acknowledging))) return false;
    return is_full_report_due() ||
           (get_status_bits() != ram.last_status_bits && !DEFECT(status_change_is_not_announced));
}

static BitWriter send_protocol_2_report(ReportKind kind, int size_limit, const Telemetry *telemetry) {
    int receipt_count = 0;
    if (flash.stored_count && (kind == KIND_TAGGED || kind == KIND_FULL))
        receipt_count = MIN(flash.stored_count - 1, ram.acknowledgement_counter ? 7 : 1);
    BitWriter report = encode_protocol_2_report(kind, receipt_count, telemetry);
    while (receipt_count && get_byte_count(&report) > size_limit && !DEFECT(earlier_receipts_exceed_size_limit))
        report = encode_protocol_2_report(kind, --receipt_count, telemetry);

    if (receipt_count && !DEFECT(earlier_receipts_never_rotate))
        ram.last_earlier_version = get_earlier_move(receipt_count - 1)->version;
    if (kind == KIND_FULL || (kind == KIND_ANNOUNCEMENT && !DEFECT(announcement_is_not_counted_as_full))) {
        ram.full_report_count++;
        ram.last_full_report_at = ram.timer;
    }
    if (kind >= KIND_FULL || !DEFECT(only_full_report_records_status)) ram.last_status_bits = get_status_bits();
    return report;
}

static BitWriter dispatch_report(int size_limit, const Telemetry *telemetry) {
    if (capabilities.is_protocol_3) return send_protocol_3_report(size_limit, telemetry);
    if (capabilities.is_protocol_2) {
        BitWriter trial = encode_protocol_2_report(DEFECT(size_check_uses_selected_kind) ? select_kind() : KIND_FULL,
                                                   0, telemetry);
        if (get_byte_count(&trial) <= size_limit) return send_protocol_2_report(select_kind(), size_limit, telemetry);
        if (is_announcement_due()) return send_protocol_2_report(KIND_ANNOUNCEMENT, size_limit, telemetry);
    }
    return send_protocol_1_report(size_limit, telemetry);
}

BitWriter send_report(int size_limit, const Telemetry *telemetry) {
    if (!DEFECT(size_limit_is_not_capped)) size_limit = MIN(size_limit, MAX_UPLINK_BYTES);
    ram.last_report_had_low_power = uses_low_power(telemetry->containment);
    BitWriter report = dispatch_report(size_limit - DEFECT(size_limit_off_by_one), telemetry);
    bool has_protocol_1_format = report.bytes[0] >> 4;
    if (ram.tag_counter && !(DEFECT(partial_report_keeps_tag_counter) && has_protocol_1_format)) ram.tag_counter--;
    if (ram.acknowledgement_counter) ram.acknowledgement_counter--;
    ram.reports_since_hint++;
    return report;
}
