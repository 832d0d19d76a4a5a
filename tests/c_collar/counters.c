/* The report counter and the escape count of protocol 3. */
#include "collar.h"

enum { SEQUENCE_LIMIT = 4096, MAX_EPOCH = (1 << 20) - 1 };

uint32_t get_report_counter(void) { return secure_element.epoch * SEQUENCE_LIMIT + ram.sequence; }

void start_epoch(void) {
    secure_element.epoch = MIN(secure_element.epoch + 1, MAX_EPOCH);
    ram.sequence = 0;
}

void advance_sequence(void) {
    if (++ram.sequence < SEQUENCE_LIMIT) return;
    if (DEFECT(sequence_wraps_within_epoch)) ram.sequence = 0;
    else start_epoch();
}

void update_escape_count(Containment containment, bool is_valid_fix) {
    bool is_released = containment == NO_FENCE && !DEFECT(release_keeps_escape) &&
                       (flash.active.version || DEFECT(version_zero_ends_escape)) &&
                       (is_valid_fix || !DEFECT(release_needs_valid_fix));
    bool hides_escape = is_valid_fix ? DEFECT(fence_not_entered_ends_escape) : DEFECT(invalid_fix_ends_escape);
    bool ends_escape = containment == CONTAINED || is_released || (containment == NOT_ENFORCED && hides_escape);
    if (secure_element.escape_count % 2 ? ends_escape : containment == ESCAPED) {
        if (DEFECT(escape_count_saturates) && secure_element.escape_count == UINT8_MAX) return;
        secure_element.escape_count++;
    }
}
