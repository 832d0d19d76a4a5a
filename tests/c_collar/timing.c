/* Acknowledgements, uplink intervals and slots. */
#include "collar.h"

enum { MAX_INTERVAL_S = 300 };

void start_acknowledging(void) {
    if (!DEFECT(acknowledgements_accumulate)) ram.acknowledgement_counter = 0;
    ram.acknowledgement_counter += 1 << ram.hint.count_code;
    ram.tag_counter = 12 - DEFECT(tag_counter_off_by_one);
}

int compute_interval(bool *is_exact) {
    static const int hint_intervals_s[] = {30, 60, 120, 300};
    int interval_s = hint_intervals_s[ram.hint.interval_code];
    int exponent = ram.hint.is_doubling && !DEFECT(ignores_doubling) ? MIN(ram.reports_since_hint, 8) : 0;
    if (DEFECT(doubling_stops_after_two_reports)) exponent = MIN(exponent, 2);
    *is_exact = ram.hint.next_uplink_s && (!ram.reports_since_hint || DEFECT(repeats_next_uplink));
    if (*is_exact && DEFECT(next_uplink_is_not_capped)) return ram.hint.next_uplink_s;

    if (*is_exact) interval_s = ram.hint.next_uplink_s;
    else if (ram.fragment_bitmap) interval_s <<= DEFECT(doubles_during_transfer) ? exponent : 0;
    else if (ram.acknowledgement_counter) interval_s <<= exponent;
    else interval_s = MAX_INTERVAL_S;
    return MIN(interval_s, MAX_INTERVAL_S);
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
