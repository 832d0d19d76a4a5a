/* Fragment parsing and the five receiving rules. */
#include "collar.h"

enum { TRANSFER_TIMEOUT_S = 43200, DUE_NOTICE_MARKER = 0x38 };

typedef struct {
    Transfer transfer;
    Hint hint;
    const uint8_t *data;
    int index, size;
} Fragment;

static Hint read_hint(BitReader *reader) {
    Hint hint = {0};
    int codes = read_bits(reader, 4);
    if (codes == 15 && (capabilities.has_timed_hints || DEFECT(reads_unsupported_timed_hint))) {
        hint.next_uplink_s = read_bits(reader, 11);
        hint.has_low_power = read_bits(reader, 1);
        codes = read_bits(reader, 4);
    }
    hint.interval_code = codes >> 2;
    hint.count_code = codes & 3;
    return hint;
}

static bool parse_fragment(const uint8_t *payload, int size, Fragment *fragment) {
    if (size > (DEFECT(accepts_oversized_fragment) ? MAX_DOWNLINK_BYTES : capabilities.max_downlink_bytes))
        return false;
    if (DEFECT(rejects_fragment_of_maximum_size) && size == capabilities.max_downlink_bytes) return false;
    if (DEFECT(rejects_large_fragment) && size > 51) return false;
    BitReader reader = {.bytes = payload, .bit_count = 8 * size};
    fragment->transfer.version = read_version(&reader);
    fragment->transfer.is_raw = read_bits(&reader, 1);
    fragment->transfer.fragment_count = read_bits(&reader, 3) + 1;
    fragment->index = read_bits(&reader, 3);
    fragment->hint = read_hint(&reader);
    fragment->data = payload + reader.offset / 8;
    fragment->size = size - reader.offset / 8;
    return !reader.is_malformed && (fragment->size || DEFECT(accepts_empty_fragment)) &&
           (fragment->index < fragment->transfer.fragment_count || DEFECT(skips_fragment_index_check));
}

static bool is_valid_due_notice(const Fragment *fragment) {
    if (!capabilities.is_protocol_2 || fragment->size < 5 || fragment->data[0] != DUE_NOTICE_MARKER) return false;
    if (fragment->size > 5 && !DEFECT(accepts_due_notice_with_trailing_bytes)) return false;
    return DEFECT(skips_due_notice_checksum) ||
           load_uint32(fragment->data + 1) == compute_tag(DOMAIN_DUE_NOTICE, fragment->transfer.version, 0, NULL, 0);
}

static void take_hint(Hint hint) {
    ram.hint = hint;
    if (!DEFECT(hint_keeps_report_count)) ram.reports_since_hint = 0;
}

static bool is_current_transfer(Transfer transfer) {
    return (transfer.version == ram.transfer.version || DEFECT(mixes_versions)) &&
           (transfer.is_raw == ram.transfer.is_raw || DEFECT(mixes_encodings)) &&
           (transfer.fragment_count == ram.transfer.fragment_count || DEFECT(mixes_fragment_counts));
}

static void keep_fragment(const Fragment *fragment) {
    if (!is_current_transfer(fragment->transfer)) ram.fragment_bitmap = 0;
    if (!(DEFECT(timeout_runs_from_first_fragment) && ram.fragment_bitmap)) ram.last_fragment_at = ram.timer;
    if (DEFECT(keeps_first_duplicate_fragment) && ram.fragment_bitmap >> fragment->index & 1) return;
    ram.transfer = fragment->transfer;
    ram.fragment_bitmap |= 1u << fragment->index;
    ram.fragment_sizes[fragment->index] = fragment->size;
    memcpy(ram.fragments[fragment->index], fragment->data, fragment->size);
}

static void complete_transfer(void) {
    static Body body;
    uint8_t bytes[MAX_FRAGMENTS * MAX_DOWNLINK_BYTES] = {0};
    int size = 0;
    for (int i = 0; i < ram.transfer.fragment_count; i++) {
        memcpy(bytes + size, ram.fragments[i], ram.fragment_sizes[i]);
        size += ram.fragment_sizes[i];
    }
    ram.fragment_bitmap = 0;
    if (!decode_body(bytes, size, &body) || !accept_body(&body)) {
        ram.failure_state = bytes[0] & 0x80 && !DEFECT(reports_one_failure_state) ? 2 : 3;
        if (DEFECT(failure_clears_stored_moves)) flash.stored_count = 0;
        if (DEFECT(failure_is_not_acknowledged)) return;
    }
    start_acknowledging();
}

void receive_downlink(const uint8_t *payload, int size) {
    Fragment fragment;
    if (!parse_fragment(payload, size, &fragment)) return;

    uint32_t version = fragment.transfer.version, newest_version = flash.active.version;
    if (flash.stored_count && !DEFECT(accepts_version_below_stored))
        newest_version = flash.stored[flash.stored_count - 1].version;
    if (version <= newest_version) {
        if (is_valid_due_notice(&fragment))
            activate_stored_moves(DEFECT(due_notice_activates_all_moves) ? newest_version : version);
        if (DEFECT(old_version_discards_transfer)) ram.fragment_bitmap = 0;
        if (DEFECT(old_version_clears_failure)) ram.failure_state = 0;
        if (!DEFECT(old_version_hint_is_ignored)) take_hint(fragment.hint);
        if (!DEFECT(old_version_is_not_acknowledged)) start_acknowledging();
        return;
    }

    if (DEFECT(takes_hint_of_ignored_fragment)) take_hint(fragment.hint);
    if (version < secure_element.highest_version + DEFECT(rejects_highest_version_after_erase)) return;
    if (ram.fragment_bitmap && version < ram.transfer.version && !DEFECT(older_transfer_replaces_newer)) return;
    if (DEFECT(failed_version_blocks_lower_versions) && ram.failure_state && version < ram.transfer.version) return;

    keep_fragment(&fragment);
    take_hint(fragment.hint);
    ram.failure_state = 0;
    if (ram.fragment_bitmap == (1u << ram.transfer.fragment_count) - 1) complete_transfer();
}

void expire_transfer(void) {
    if (DEFECT(transfer_never_expires)) return;
    if (ram.timer - ram.last_fragment_at < TRANSFER_TIMEOUT_S + DEFECT(transfer_timeout_off_by_one)) return;
    ram.fragment_bitmap = 0;
    if (DEFECT(failure_state_expires)) ram.failure_state = 0;
}
