/* Group set-ups, session keys and burst times, from docs/firmware/protocol-groups.md. */
#include "collar.h"

enum {
    EMPTY_SETUP_BYTES = 5,
    ROUND_MS = 30000,
    CYCLE_MS = 300000,
    JITTER_LIMIT_MS = 12000,
    FIRST_COUNTER_ROUND = 58000000,
};

/* Decode the fields of `membership` from its `parameters`. Return false if one is out of range. */
static bool parse_parameters(Membership *membership) {
    BitReader reader = {.bytes = membership->parameters, .bit_count = 8 * PARAMETER_BYTES};
    membership->seed = read_bits(&reader, 23);
    membership->phase_ms = read_bits(&reader, 12) * 100;
    membership->slot_spreading_factor = read_bits(&reader, 3) + 7;
    membership->members_per_slot = read_bits(&reader, 2) + 1;
    membership->window_offset_ms = read_bits(&reader, 8) * 100;
    membership->window_spacing_ms = read_bits(&reader, 6) * 100;
    membership->window_count = read_bits(&reader, 2) + 1;
    membership->label = read_bits(&reader, 7);
    membership->address = read_bits(&reader, 32);
    membership->max_version = read_bits(&reader, 28);
    membership->member_count = read_bits(&reader, 5) + 1;
    membership->frequency_hz = read_bits(&reader, 24) * 100;
    membership->frame_spreading_factor = read_bits(&reader, 3) + 7;
    membership->tolerance_ms = read_bits(&reader, 8) * (DEFECT(reads_tolerance_in_milliseconds) ? 1 : 2);
    membership->member_index = read_bits(&reader, 5);

    int max_spreading_factor = 12 - DEFECT(rejects_group_at_sf12);
    return membership->phase_ms < CYCLE_MS + 100 * (DEFECT(accepts_phase_of_3000) - DEFECT(rejects_phase_of_2999)) &&
           membership->slot_spreading_factor <= max_spreading_factor + DEFECT(accepts_slot_at_sf13) &&
           membership->frame_spreading_factor <= max_spreading_factor + DEFECT(accepts_frames_at_sf13) &&
           (membership->label || DEFECT(accepts_label_zero)) &&
           membership->member_index < membership->member_count + DEFECT(member_index_check_off_by_one);
}

/* Decode the data of a set-up into `membership`. Return false if the data is no set-up. */
static bool parse_setup(const uint8_t *data, int size, Membership *membership) {
    int content_size = size - EMPTY_SETUP_BYTES;
    if (content_size < 0 || (data[0] != SETUP_MARKER && !DEFECT(skips_setup_marker_check))) return false;
    bool is_tag_valid = load_uint32(data + size - 4) ==
                        compute_tag(&secure_element.credentials, DOMAIN_SETUP, 0, 0, data + 1, content_size);
    if (!content_size) return is_tag_valid || DEFECT(skips_empty_setup_tag_check);
    if (!is_tag_valid && !DEFECT(skips_setup_tag_check)) return false;
    if (content_size < PARAMETER_BYTES + KEY_BYTES) return DEFECT(treats_short_setup_as_empty);
    if (content_size > PARAMETER_BYTES + KEY_BYTES && !DEFECT(accepts_setup_with_trailing_bytes)) return false;

    memcpy(membership->parameters, data + 1, PARAMETER_BYTES);
    if (!DEFECT(group_key_stays_masked))
        compute_full_tag(&secure_element.credentials, DOMAIN_MASK, 0, 0, data + 1, PARAMETER_BYTES, membership->key);
    for (int i = 0; i < KEY_BYTES; i++) membership->key[i] ^= data[1 + PARAMETER_BYTES + i];
    return parse_parameters(membership);
}

/* Apply the data of a fragment of version 0 as a set-up. Return false, and change nothing, if it is no set-up. */
bool apply_setup(const uint8_t *data, int size) {
    Membership membership = {0};
    if (!capabilities.has_groups && !DEFECT(accepts_unsupported_setup)) return false;
    if (!parse_setup(data, size, &membership)) return false;
    if (DEFECT(ignores_empty_setup) && !membership.label) return true;

    bool has_new_key = memcmp(membership.key, flash.membership.key, KEY_BYTES) && !DEFECT(ignores_new_group_key);
    bool has_new_parameters = memcmp(membership.parameters, flash.membership.parameters, PARAMETER_BYTES);
    if (DEFECT(compares_parameters_by_label)) has_new_parameters = membership.label != flash.membership.label;
    if (!has_new_key && !has_new_parameters && !DEFECT(repeated_setup_resets_state)) return true;

    flash.membership = membership;
    if (!DEFECT(setup_keeps_heard)) ram.has_heard_group = false;
    if (!DEFECT(setup_keeps_transfer)) ram.fragment_bitmap = 0;
    if (!DEFECT(setup_keeps_failure_state)) ram.failure_state = 0;
    return true;
}

/* Return the credentials of a group checksum, for a last fragment that names `members`. */
Credentials get_group_credentials(uint32_t members) {
    Credentials credentials;
    store_uint32(credentials.identifier, flash.membership.address);
    store_uint32(credentials.identifier + 4, DEFECT(group_checksum_omits_members) ? 0 : members);
    memcpy(credentials.key, flash.membership.key, KEY_BYTES);
    return credentials;
}

void derive_session_key(uint8_t domain, uint8_t *session_key) {
    if (DEFECT(swaps_session_keys)) domain ^= 1;
    compute_cmac(flash.membership.key, &domain, 1, session_key);
}

static uint32_t compute_hash(uint32_t first, uint32_t second) {
    uint32_t hash = first * 0x9e3779b1u + second;
    hash = (hash ^ hash >> 16) * 0x85ebca6bu;
    hash = (hash ^ hash >> 13) * 0xc2b2ae35u;
    return hash ^ hash >> 16;
}

static Burst compute_burst(int64_t round) {
    const Membership *membership = &flash.membership;
    int64_t nominal_ms = ROUND_MS * round + (DEFECT(burst_ignores_phase) ? 0 : membership->phase_ms);
    int64_t cycle = nominal_ms / CYCLE_MS;
    int64_t elapsed_ms = DEFECT(jitter_is_not_interpolated) ? 0 : nominal_ms % CYCLE_MS;
    int64_t weighted_jitter = compute_hash(membership->seed, cycle) % JITTER_LIMIT_MS * (CYCLE_MS - elapsed_ms) +
                              compute_hash(membership->seed, cycle + 1) % JITTER_LIMIT_MS * elapsed_ms;
    if (DEFECT(jitter_in_signed_32_bits)) weighted_jitter = (int32_t)weighted_jitter;
    int slot_ms = get_slot_length(membership->slot_spreading_factor);
    int rounding_ms = DEFECT(burst_rounds_down) ? 0 : slot_ms - !DEFECT(burst_skips_aligned_slot);
    int64_t start_ms = (nominal_ms + weighted_jitter / CYCLE_MS + rounding_ms) / slot_ms * slot_ms;

    int slot_index = membership->member_index / (DEFECT(ignores_members_per_slot) ? 1 : membership->members_per_slot);
    int channel_offset = DEFECT(channel_uses_slot_index) ? slot_index : membership->member_index;
    Burst burst = {
        .uplink_ms = start_ms + slot_index * slot_ms,
        .channel_number = (compute_hash(membership->address, round) >> 16) + channel_offset,
    };
    if (DEFECT(windows_follow_own_uplink)) start_ms = burst.uplink_ms;
    for (int i = 0; i < membership->window_count; i++) {
        burst.windows[i].time_ms = start_ms + membership->window_offset_ms + i * membership->window_spacing_ms;
        burst.windows[i].first_counter = (round - FIRST_COUNTER_ROUND) * 64;
        if (!DEFECT(windows_share_counters)) burst.windows[i].first_counter += i * 16;
    }
    return burst;
}

/* Find the first burst of this member whose uplink is at `earliest_ms` or later. Return false if it uses no bursts. */
bool find_next_burst(int64_t earliest_ms, Burst *burst) {
    if (!flash.membership.label || (!ram.has_valid_time && !DEFECT(uses_bursts_without_valid_time))) return false;
    if (DEFECT(bursts_need_slot_capability) && !capabilities.has_slots) return false;
    if (DEFECT(next_uplink_overrides_burst) && ram.hint.next_uplink_s && !ram.reports_since_hint) return false;
    int step = DEFECT(burst_step_ignores_hint) ? 10 : compute_regular_interval() / 30;

    /* The phase, the jitter and the member's slot together delay an uplink by less than two cycles. */
    int64_t round = (earliest_ms - 2 * CYCLE_MS) / ROUND_MS;
    if (DEFECT(skips_burst_in_progress)) round = (earliest_ms - flash.membership.phase_ms) / ROUND_MS;
    for (;; round++) {
        if ((DEFECT(step_ignores_cycle) ? round : round % 10) % step) continue;
        *burst = compute_burst(round);
        if (burst->uplink_ms >= earliest_ms + DEFECT(skips_burst_at_earliest_time)) return true;
    }
}
