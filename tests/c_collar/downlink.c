/* Fragment parsing and the five receiving rules. */
#include "collar.h"

enum { TRANSFER_TIMEOUT_S = 43200, DUE_NOTICE_MARKER = 0x38 };

typedef struct {
    Transfer transfer;
    Hint hint;
    const uint8_t *data;
    int index, size;
    uint32_t members; /* This is 0 for a unicast fragment. */
} Fragment;

static Hint read_hint(BitReader *reader, bool allows_timed_hint) {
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

/* Decode the payload of a group frame. Return false if it is malformed or does not name this member. */
static bool parse_group_fragment(const uint8_t *payload, int size, Fragment *fragment) {
    const Membership *membership = &flash.membership;
    int size_limit = DEFECT(group_frame_uses_unicast_limit) ? capabilities.max_downlink_bytes : MAX_GROUP_FRAME_BYTES;
    if (size > size_limit + DEFECT(accepts_group_frame_of_52_bytes) - DEFECT(rejects_group_frame_of_51_bytes))
        return false;
    BitReader reader = {.bytes = payload, .bit_count = 8 * size};
    int64_t version = (int64_t)membership->max_version - read_bits(&reader, 13);
    if (version == 0 && !DEFECT(accepts_group_version_zero)) return false;
    if (version < 0 && !DEFECT(group_version_wraps)) return false;
    fragment->transfer.version = version;
    fragment->transfer.is_raw = read_bits(&reader, 1) && !DEFECT(group_fragment_is_never_raw);
    fragment->transfer.fragment_count = read_bits(&reader, 3) + 1;
    fragment->index = read_bits(&reader, 3);
    fragment->hint = read_hint(&reader, DEFECT(reads_timed_hint_in_group_fragment));
    int member_byte_count = (membership->member_count + 7 + DEFECT(members_size_off_by_one)) / 8;
    fragment->members = read_bits(&reader, 8 * member_byte_count);
    fragment->data = payload + reader.offset / 8;
    fragment->size = size - reader.offset / 8;

    uint32_t member_mask = UINT32_MAX >> (32 - membership->member_count);
    if (DEFECT(rejects_higher_member_bits) && fragment->members > member_mask) return false;
    if (DEFECT(clears_higher_member_bits)) fragment->members &= member_mask;
    int bit_index = membership->member_index ^ (DEFECT(reverses_member_bits) ? 7 : 0);
    return !reader.is_malformed && (fragment->size || DEFECT(accepts_empty_group_fragment)) &&
           (fragment->index < fragment->transfer.fragment_count || DEFECT(skips_group_fragment_index_check)) &&
           (fragment->members >> bit_index & 1 || DEFECT(skips_member_check));
}

static bool is_valid_due_notice(const Fragment *fragment) {
    if (!capabilities.is_protocol_2 || fragment->size < 5 || fragment->data[0] != DUE_NOTICE_MARKER) return false;
    if (fragment->size > 5 && !DEFECT(accepts_due_notice_with_trailing_bytes)) return false;
    if (DEFECT(ignores_due_notice_in_group_frame) && fragment->members) return false;
    Credentials credentials = secure_element.credentials;
    if (DEFECT(due_notice_uses_group_key) && fragment->members) credentials = get_group_credentials(fragment->members);
    uint32_t expected_checksum = compute_tag(&credentials, DOMAIN_DUE_NOTICE, fragment->transfer.version, 0, NULL, 0);
    return load_uint32(fragment->data + 1) == expected_checksum || DEFECT(skips_due_notice_checksum);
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
    if (DEFECT(group_fragment_discards_other_fragments) && fragment->members) ram.fragment_bitmap = 0;
    bool has_last_index = fragment->index == fragment->transfer.fragment_count - 1;
    if ((has_last_index || DEFECT(latest_fragment_selects_checksum)) &&
        (fragment->members || !ram.fragment_bitmap || !DEFECT(unicast_replacement_keeps_group_checksum)))
        ram.checksum_members = fragment->members;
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

/* Apply rules 2 to 5 to a well-formed unicast or group fragment. */
static void receive_fragment(Fragment fragment) {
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

void receive_downlink(const uint8_t *payload, int size) {
    Fragment fragment = {0};
    if (!parse_fragment(payload, size, &fragment)) return;
    bool can_be_setup = !fragment.transfer.version || DEFECT(accepts_setup_of_any_version);
    if (DEFECT(setup_needs_single_fragment) && fragment.transfer.fragment_count > 1) can_be_setup = false;
    if (can_be_setup && apply_setup(fragment.data, fragment.size)) {
        if (DEFECT(takes_hint_of_setup)) take_hint(fragment.hint);
        if (DEFECT(acknowledges_setup)) start_acknowledging();
        return;
    }
    if (DEFECT(invalid_setup_skips_rule_2) && can_be_setup && fragment.data[0] == SETUP_MARKER) return;
    if (DEFECT(unicast_sets_heard) && flash.membership.label) ram.has_heard_group = true;
    bool exceeds_max_version = flash.membership.label && fragment.transfer.version > flash.membership.max_version;
    if (DEFECT(max_version_limits_unicast) && exceeds_max_version) return;
    receive_fragment(fragment);
}

/* Process the payload of a valid group frame, and return whether it is a fragment that names this member. */
bool receive_group_frame(const uint8_t *payload, int size) {
    if (!flash.membership.label) return false;
    Fragment fragment = {0};
    bool is_named = parse_group_fragment(payload, size, &fragment);
    if (is_named || !DEFECT(only_named_frame_sets_heard)) ram.has_heard_group = true;
    if (is_named) receive_fragment(fragment);
    else if (DEFECT(ignored_frame_discards_transfer)) ram.fragment_bitmap = 0;
    else if (DEFECT(takes_hint_of_ignored_frame)) take_hint(fragment.hint);
    return is_named;
}

void expire_transfer(void) {
    if (DEFECT(transfer_never_expires)) return;
    if (ram.timer - ram.last_fragment_at < TRANSFER_TIMEOUT_S + DEFECT(transfer_timeout_off_by_one)) return;
    ram.fragment_bitmap = 0;
    if (DEFECT(failure_state_expires)) ram.failure_state = 0;
}
