/* Acknowledgements, uplink intervals, transmit power and slots. */
#include "collar.h"

enum { MAX_INTERVAL_S = 300, LOW_POWER_REPORT_COUNT = 12 };

void start_acknowledging(void) {
    if (!DEFECT(acknowledgements_accumulate)) ram.acknowledgement_counter = 0;
    ram.acknowledgement_counter += 1 << ram.hint.count_code;
    ram.tag_counter = 12 - DEFECT(tag_counter_off_by_one);
    if (!DEFECT(acknowledging_makes_no_receipt_pending)) raise_receipt_counts();
}

int get_hint_interval(Hint hint) {
    static const int hint_intervals_s[] = {30, 60, 120, 300};
    return hint_intervals_s[hint.interval_code];
}

/* Return the interval in seconds that applies apart from the hint's next uplink. */
int compute_regular_interval(void) {
    return ram.fragment_bitmap || ram.acknowledgement_counter ? get_hint_interval(ram.hint) : MAX_INTERVAL_S;
}

int compute_interval(bool *is_exact) {
    *is_exact = ram.hint.next_uplink_s && (!ram.reports_since_hint || DEFECT(repeats_next_uplink));
    if (*is_exact && DEFECT(next_uplink_is_not_capped)) return ram.hint.next_uplink_s;
    return *is_exact ? MIN(ram.hint.next_uplink_s, MAX_INTERVAL_S) : compute_regular_interval();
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

static int get_slot_length(int spreading_factor) {
    static const int slot_lengths_ms[] = {100, 160, 260, 460, 880, 1740};
    return slot_lengths_ms[spreading_factor - 7];
}

int64_t compute_slot_start(int spreading_factor, int64_t planned_ms) {
    if (!capabilities.has_slots && !DEFECT(uses_unsupported_slots)) return planned_ms;
    if (!ram.has_valid_time && !DEFECT(uses_slots_without_valid_time)) return planned_ms;
    int length_ms = get_slot_length(spreading_factor);
    if (DEFECT(wrong_slot_length_at_sf11) && spreading_factor == 11) length_ms = 860;
    int phase_ms = (DEFECT(slot_phase_in_32_bits) ? (uint32_t)planned_ms : planned_ms) % length_ms;
    if (DEFECT(slot_rounds_down)) return planned_ms - phase_ms;
    return phase_ms || DEFECT(skips_aligned_slot) ? planned_ms - phase_ms + length_ms : planned_ms;
}
