/* Stimulus counts, the pulse limit and the motionless flag of protocol 3. */
#include "collar.h"

enum { PULSE_PERIOD_S = 86400, PULSE_LIMIT = 30, MOTIONLESS_LIMIT_S = 14400 };
enum { CUE_COUNT_LIMIT = 1 << 18, PULSE_COUNT_LIMIT = 1 << 14 };

bool is_pulse_limit_reached(void) {
    return flash.period_pulse_count >= PULSE_LIMIT + DEFECT(pulse_limit_off_by_one);
}

/* Give and count a pulse or a cue. Return false if the pulse limit withholds it. */
bool give_stimulus(bool is_pulse) {
    if (is_pulse_limit_reached() && (is_pulse || !DEFECT(pulse_limit_permits_cues))) {
        if (DEFECT(counts_withheld_pulse)) secure_element.pulse_count += is_pulse;
        return false;
    }
    if (!is_pulse) {
        secure_element.cue_count = (secure_element.cue_count + 1) % CUE_COUNT_LIMIT;
        return true;
    }
    secure_element.pulse_count = (secure_element.pulse_count + 1) % PULSE_COUNT_LIMIT;
    if (!flash.period_pulse_count++ || DEFECT(each_pulse_restarts_period)) ram.pulse_period_started_at = ram.timer;
    return true;
}

void expire_pulse_period(void) {
    /* The line protocol gives the timer's value at boot in the first `time` command. */
    if (!ram.has_timer) ram.pulse_period_started_at = ram.timer;
    ram.has_timer = true;
    int period_s = PULSE_PERIOD_S + DEFECT(pulse_period_ends_late) - DEFECT(pulse_period_ends_early);
    if (ram.timer - ram.pulse_period_started_at >= period_s) flash.period_pulse_count = 0;
}

void set_motion(bool is_still) {
    if (!ram.is_still && !(DEFECT(motionless_time_survives_movement) && ram.still_since)) ram.still_since = ram.timer;
    ram.is_still = is_still;
}

bool is_motionless(void) {
    return ram.is_still && ram.timer - ram.still_since >= MOTIONLESS_LIMIT_S + DEFECT(motionless_limit_off_by_one);
}
