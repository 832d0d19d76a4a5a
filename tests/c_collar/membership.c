/* The membership, the values that its group key derives, and member sets. */
#include "collar.h"

/* Decode the parameters and the group key in `content`. Return false if a parameter is out of range. */
bool parse_membership(const uint8_t *content, Membership *membership) {
    BitReader reader = {.bytes = content, .bit_count = 8 * PARAMETER_BYTES};
    membership->is_compact = read_bits(&reader, 1);
    membership->seed = read_bits(&reader, 20);
    membership->phase_ms = read_bits(&reader, 12) * 100;
    membership->slot_spreading_factor = read_bits(&reader, 3) + 7;
    membership->members_per_slot = read_bits(&reader, 3) + 1;
    membership->window_offset_ms = read_bits(&reader, 8) * 100;
    membership->window_spacing_ms = read_bits(&reader, 6) * 100;
    membership->window_count = read_bits(&reader, 2) + 1;
    membership->label = read_bits(&reader, 7);
    membership->address = read_bits(&reader, 32);
    membership->frequency_hz = read_bits(&reader, 24) * 100;
    membership->frame_spreading_factor = read_bits(&reader, 3) + 7;
    membership->tolerance_ms = read_bits(&reader, 8) * (DEFECT(reads_tolerance_in_milliseconds) ? 1 : 2);
    membership->member_index = read_bits(&reader, 7);
    memcpy(membership->key, content + PARAMETER_BYTES, KEY_BYTES);

    int max_spreading_factor = 12 - DEFECT(rejects_group_at_sf12);
    return membership->phase_ms < 100 * (3000 + DEFECT(accepts_phase_of_3000) - DEFECT(rejects_phase_of_2999)) &&
           membership->slot_spreading_factor <= max_spreading_factor + DEFECT(accepts_slot_at_sf13) &&
           membership->frame_spreading_factor <= max_spreading_factor + DEFECT(accepts_frames_at_sf13) &&
           (membership->label || DEFECT(accepts_label_zero));
}

/* Take `membership`, which is all zeros for none. */
void set_membership(const Membership *membership) {
    bool has_changed = memcmp(membership, &flash.membership, sizeof *membership);
    if (DEFECT(compares_memberships_by_label)) has_changed = membership->label != flash.membership.label;
    if (DEFECT(compares_memberships_by_key)) has_changed = memcmp(membership->key, flash.membership.key, KEY_BYTES);
    flash.membership = *membership;
    if (!has_changed && !DEFECT(repeated_membership_resets_state)) return;
    if (!DEFECT(new_membership_keeps_heard)) ram.group.is_heard = false;
    if (!DEFECT(new_membership_keeps_group_transfer)) ram.group.transfer = (GroupTransfer){0};
    if (!DEFECT(new_membership_keeps_finished_id)) ram.group.has_finished_id = false;
    if (!DEFECT(new_membership_keeps_dispersal)) ram.group.dispersal_counter = 0;
    if (DEFECT(new_membership_discards_unicast_transfer)) ram.fragment_bitmap = 0;
    if (DEFECT(new_membership_restores_credit)) ram.group.credit = MAX_CREDIT;
}

void derive_session_key(uint8_t prefix, uint32_t session_period, uint8_t *session_key) {
    uint8_t input[5] = {prefix ^ DEFECT(swaps_session_keys)};
    store_uint32(input + 1, DEFECT(session_key_ignores_period) ? 0 : session_period);
    compute_cmac(flash.membership.key, input, sizeof input, session_key);
}

void derive_membership_id(uint8_t *membership_id) {
    compute_cmac(flash.membership.key, &(uint8_t){DERIVE_MEMBERSHIP_ID}, 1, membership_id);
}

MemberSet read_member_set(BitReader *reader) {
    MemberSet members = {0};
    bool has_bitmap = read_bits(reader, 1);
    int limit = read_bits(reader, 7) + 1;
    int bit_count = has_bitmap ? (limit + 7) / 8 * 8 : MIN(limit + DEFECT(member_range_off_by_one), MAX_MEMBERS);
    for (int index = bit_count - 1; index >= 0; index--) {
        if (has_bitmap && !read_bits(reader, 1)) continue;
        if (has_bitmap && index >= limit && !DEFECT(accepts_member_bits_above_limit)) reader->is_malformed = true;
        members.bitmap[sizeof members.bitmap - 1 - index / 8] |= 1 << index % 8;
    }
    return members;
}

bool has_member(const MemberSet *members, int index) {
    if (DEFECT(member_index_wraps_at_64)) index %= 64;
    return members->bitmap[sizeof members->bitmap - 1 - index / 8] >> index % 8 & 1;
}

int count_members_below(const MemberSet *members, int index) {
    int count = 0;
    for (int i = 0; i < index; i++) count += has_member(members, i);
    return count;
}
