/* The times, channels and frame counters of a group's bursts. */
#include "collar.h"

enum { ROUND_MS = 30000, CYCLE_MS = 300000, JITTER_LIMIT_MS = 11500, ROUNDS_PER_SESSION = 4096, IDLE_INTERVAL_S = 300 };
enum { LOW_PRIORITY_DELAY_MS = 17 };

static int get_burst_slot_length(int spreading_factor) {
    static const int slot_lengths_ms[] = {100, 160, 260, 480, 1020, 1840};
    static const int compact_lengths_ms[] = {80, 130, 230, 430, 840, 1670};
    if (flash.membership.is_compact && !DEFECT(compact_group_uses_long_slots))
        return compact_lengths_ms[MIN(spreading_factor, 12) - 7];
    if (DEFECT(burst_uses_protocol_2_slot_at_sf11) && spreading_factor == 11) return 880;
    return slot_lengths_ms[MIN(spreading_factor, 12) - 7];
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
    int slot_ms = get_burst_slot_length(membership->slot_spreading_factor);
    int rounding_ms = DEFECT(burst_rounds_down) ? 0 : slot_ms - !DEFECT(burst_skips_aligned_slot);
    int64_t start_ms = (nominal_ms + weighted_jitter / CYCLE_MS + rounding_ms) / slot_ms * slot_ms;

    int slot_index = membership->member_index / (DEFECT(ignores_members_per_slot) ? 1 : membership->members_per_slot);
    int channel_offset = DEFECT(channel_uses_slot_index) ? slot_index : membership->member_index;
    int64_t session_round = round + (DEFECT(session_ignores_address) ? 0 : membership->address % ROUNDS_PER_SESSION);
    Burst burst = {
        .uplink_ms = start_ms + slot_index * slot_ms,
        .channel_number = (compute_hash(membership->address, round) >> 16) + channel_offset,
        .session_period = (DEFECT(session_period_ignores_address) ? round : session_round) / ROUNDS_PER_SESSION,
    };
    if (DEFECT(windows_follow_own_uplink)) start_ms = burst.uplink_ms;
    for (int i = 0; i < membership->window_count; i++) {
        burst.windows[i].time_ms = start_ms + membership->window_offset_ms + i * membership->window_spacing_ms;
        burst.windows[i].first_counter = session_round % ROUNDS_PER_SESSION * 16;
        if (!DEFECT(windows_share_counters)) burst.windows[i].first_counter += i * 4;
    }
    return burst;
}

bool is_compact(void) {
    return flash.membership.is_compact && (ram.has_valid_time || DEFECT(is_compact_without_valid_time));
}

bool has_low_priority(void) {
    return is_compact() && ram.group.transfer.held_count && (is_hurrying() || DEFECT(low_priority_needs_no_credit)) &&
           (!ram.fragment_bitmap || DEFECT(low_priority_in_unicast_transfer)) &&
           (!is_acknowledging() || DEFECT(low_priority_for_receipt));
}

/* Find the first burst of this member whose uplink is at `earliest_ms` or later. Return false if it uses no bursts. */
bool find_next_burst(int64_t earliest_ms, Burst *burst) {
    if (!flash.membership.label || (!ram.has_valid_time && !DEFECT(uses_bursts_without_valid_time))) return false;
    if (DEFECT(bursts_need_slot_capability) && !capabilities.has_slots) return false;
    if (DEFECT(next_uplink_overrides_burst) && ram.hint.next_uplink_s && !ram.reports_since_hint) return false;
    int interval_s = DEFECT(burst_step_ignores_hint) ? IDLE_INTERVAL_S : compute_regular_interval();
    bool is_idle = interval_s == IDLE_INTERVAL_S || DEFECT(group_hint_overrides_unicast_hint);
    if (is_idle && is_hurrying() && !DEFECT(burst_step_ignores_group_hint))
        interval_s = get_hint_interval(ram.group.hint);
    int step = interval_s / 30;
    bool is_dispersed = ram.group.dispersal_counter && (step == 10 || DEFECT(dispersal_shifts_every_step));
    int first_round = is_dispersed ? flash.membership.member_index % 10 : 0;

    /* The phase, the jitter and the member's slot together delay an uplink by less than two cycles. */
    int64_t round = (earliest_ms - 2 * CYCLE_MS) / ROUND_MS;
    if (DEFECT(skips_burst_in_progress)) round = (earliest_ms - flash.membership.phase_ms) / ROUND_MS;
    for (;; round++) {
        if ((DEFECT(step_ignores_cycle) ? round : (round + 10 - first_round) % 10) % step) continue;
        *burst = compute_burst(round);
        if (burst->uplink_ms >= earliest_ms + DEFECT(skips_burst_at_earliest_time)) break;
    }
    if (has_low_priority() && !DEFECT(low_priority_has_no_delay)) burst->uplink_ms += LOW_PRIORITY_DELAY_MS;
    return true;
}
