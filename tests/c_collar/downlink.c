/* Fragment parsing and the five receiving rules. */
#include "collar.h"

enum { TRANSFER_TIMEOUT_S = 43200, DUE_NOTICE_MARKER = 0x38, FINISH_MARKER = 0x30 };

typedef struct {
    Transfer transfer;
    Hint hint;
    const uint8_t *data;
    int index, size;
} Fragment;

Hint read_hint(BitReader *reader, bool allows_timed_hint) {
    Hint hint = {0};
    int codes = read_bits(reader, 4);
    if (codes == 15 && allows_timed_hint) {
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
    fragment->hint = read_hint(&reader, capabilities.has_timed_hints || DEFECT(reads_unsupported_timed_hint));
    fragment->data = payload + reader.offset / 8;
    fragment->size = size - reader.offset / 8;
    return !reader.is_malformed && (fragment->size || DEFECT(accepts_empty_fragment)) &&
           (fragment->index < fragment->transfer.fragment_count || DEFECT(skips_fragment_index_check));
}

static bool is_valid_due_notice(const Fragment *fragment) {
    if (!capabilities.is_protocol_2 || fragment->size < 5 || fragment->data[0] != DUE_NOTICE_MARKER) return false;
    if (fragment->size > 5 && !DEFECT(accepts_due_notice_with_trailing_bytes)) return false;
    uint32_t expected_checksum = compute_tag(DOMAIN_DUE_NOTICE, fragment->transfer.version, 0, NULL, 0);
    return load_uint32(fragment->data + 1) == expected_checksum || DEFECT(skips_due_notice_checksum);
}

void take_hint(Hint hint) {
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

/* If the body in `bytes` is a finish, replace its marker with the group transfer's body. Return the body's size. */
static int expand_finish(uint8_t *bytes, int size) {
    Message message;
    if (size != 5 && !(DEFECT(accepts_finish_with_trailing_bytes) && size > 5)) return size;
    if ((bytes[0] != FINISH_MARKER && !DEFECT(skips_finish_marker_check)) || !find_group_body(&message)) return size;
    if (message.transfer.version != ram.transfer.version && !DEFECT(finish_ignores_version)) return size;
    if (message.transfer.is_raw != ram.transfer.is_raw && !DEFECT(finish_ignores_encoding)) return size;
    if (DEFECT(finish_needs_membership_in_message) && !has_member(&message.members, flash.membership.member_index))
        return size;
    memmove(bytes + message.body_size, bytes + 1, 4);
    memcpy(bytes, message.body, message.body_size);
    return message.body_size + 4;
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
    bool is_finish = bytes[0] == FINISH_MARKER;
    size = expand_finish(bytes, size);
    bool skips_checksum =
        (DEFECT(skips_delta_checksum) && bytes[0] & 0x80) || (DEFECT(skips_finish_checksum) && is_finish);
    if (decode_body(bytes, size - 4, ram.transfer, &body) &&
        (verify_checksum(&body, load_uint32(bytes + size - 4)) || skips_checksum) && accept_body(&body)) {
        if (!DEFECT(unicast_body_keeps_group_transfer)) finish_group_transfer();
    } else {
        if (DEFECT(unicast_failure_finishes_group_transfer)) finish_group_transfer();
        ram.failure_state = bytes[0] & 0x80 && !DEFECT(reports_one_failure_state) ? 2 : 3;
        if (DEFECT(failure_clears_stored_moves)) flash.stored_count = 0;
        if (DEFECT(failure_is_not_acknowledged)) return;
    }
    start_acknowledging();
}

/* Apply rules 2 to 5 to a well-formed fragment. */
static void receive_fragment(Fragment fragment) {
    uint32_t version = fragment.transfer.version, newest_version = flash.active.version;
    if (flash.stored_count && !DEFECT(accepts_version_below_stored))
        newest_version = get_stored_version();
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

void receive_downlink(const uint8_t *payload, int size) {
    Fragment fragment = {0};
    if (!parse_fragment(payload, size, &fragment)) return;
    bool can_be_command = !fragment.transfer.version || DEFECT(accepts_command_of_any_version);
    if (DEFECT(command_needs_single_fragment) && fragment.transfer.fragment_count > 1) can_be_command = false;
    if (capabilities.is_protocol_3 && can_be_command) {
        bool has_command_kind = fragment.data[0] >= COMMAND_MEMBERSHIP && fragment.data[0] <= COMMAND_COLLAR_KEY;
        if (has_command_kind && receive_command(fragment.data, fragment.size)) {
            if (DEFECT(takes_hint_of_command)) take_hint(fragment.hint);
            if (DEFECT(acknowledges_command)) start_acknowledging();
            if (DEFECT(applied_command_requests_state)) raise_all_counts();
            return;
        }
        bool is_silent = has_command_kind ? DEFECT(refused_command_requests_no_state) : DEFECT(ignores_state_request);
        bool is_capabilities_request = fragment.data[0] == 1 && !DEFECT(capabilities_request_asks_for_all) &&
                                       (fragment.size == 1 || DEFECT(capabilities_request_has_any_size));
        if (!fragment.transfer.version && !is_silent)
            (is_capabilities_request ? raise_capabilities_counts : raise_all_counts)();
        if (!fragment.transfer.version && has_command_kind && !DEFECT(refused_command_reaches_rule_2)) return;
    }
    if (DEFECT(unicast_sets_heard) && flash.membership.label) ram.group.is_heard = true;
    if (DEFECT(unicast_fragment_discards_group_transfer) && fragment.transfer.fragment_count > 1)
        ram.group.transfer = (GroupTransfer){0};
    receive_fragment(fragment);
}

void expire_transfer(void) {
    if (DEFECT(transfer_never_expires)) return;
    if (ram.timer - ram.last_fragment_at < TRANSFER_TIMEOUT_S + DEFECT(transfer_timeout_off_by_one)) return;
    ram.fragment_bitmap = 0;
    if (DEFECT(failure_state_expires)) ram.failure_state = 0;
}
