/* Acknowledgements, uplink intervals, transmit power and slots. */
#include "collar.h"

enum { MAX_INTERVAL_S = 300, LOW_POWER_REPORT_COUNT = 12 };

void start_acknowledging(void) {
    if (!DEFECT(acknowledgements_accumulate)) ram.acknowledgement_counter = 0;
    ram.acknowledgement_counter += 1 << ram.hint.count_code;
    ram.tag_counter = 12 - DEFECT(tag_counter_off_by_one);
}

int compute_interval(bool *is_exact) {
    static const int hint_intervals_s[] = {30, 60, 120, 300};
    int interval_s = hint_intervals_s[ram.hint.interval_code];
    *is_exact = ram.hint.next_uplink_s && (!ram.reports_since_hint || DEFECT(repeats_next_uplink));
    if (*is_exact && DEFECT(next_uplink_is_not_capped)) return ram.hint.next_uplink_s;

    if (*is_exact) interval_s = ram.hint.next_uplink_s;
    else if (!ram.fragment_bitmap && !ram.acknowledgement_counter) interval_s = MAX_INTERVAL_S;
    return MIN(interval_s, MAX_INTERVAL_S);
}

bool uses_low_power(Containment containment) {
    if (!ram.hint.has_low_power || DEFECT(ignores_low_power)) return false;
    int report_limit = LOW_POWER_REPORT_COUNT - DEFECT(low_power_ends_early) + DEFECT(low_power_ends_late);
    if (ram.reports_since_hint >= report_limit) return false;
    if (ram.fragment_bitmap && !DEFECT(low_power_during_transfer)) return false;
    if (ram.acknowledgement_counter > DEFECT(low_power_in_last_acknowledgement)) return false;
    if (DEFECT(low_power_only_if_contained)) return containment == CONTAINED;
    return containment != ESCAPED || DEFECT(low_power_after_escape);
}

int64_t compute_slot_start(int spreading_factor, int64_t planned_ms) {
    static const int slot_lengths_ms[] = {100, 160, 260, 460, 880, 1740};
    if (!capabilities.has_slots && !DEFECT(uses_unsupported_slots)) return planned_ms;
    if (!ram.has_valid_time && !DEFECT(uses_slots_without_valid_time)) return planned_ms;
    int length_ms = slot_lengths_ms[spreading_factor - 7];
    if (DEFECT(wrong_slot_length_at_sf11) && spreading_factor == 11) length_ms = 860;
    int phase_ms = (DEFECT(slot_phase_in_32_bits) ? (uint32_t)planned_ms : planned_ms) % length_ms;
    if (DEFECT(slot_rounds_down)) return planned_ms - phase_ms;
    return phase_ms || DEFECT(skips_aligned_slot) ? planned_ms - phase_ms + length_ms : planned_ms;
}
