/* The pending counts and the queue of protocol 3 report fields. */
#include "collar.h"

enum { CHANGE_COUNT = 3, RECEIPT_COUNT = 6, CAPABILITIES_COUNT = 6, ANNOUNCEMENT_COUNT = 24 };
enum { REFRESH_INTERVAL_S = 3600, PULSE_COUNT_MASK = (1 << 14) - 1 };

static const Field BOOT_QUEUE[QUEUE_LENGTH] = {
    FIELD_EPOCH,           FIELD_CAPABILITIES,   FIELD_ENFORCEMENT,    FIELD_AREA,
    FIELD_CONDITION,       FIELD_STORED_VERSION, FIELD_FIRMWARE,       FIELD_STIMULI,
    FIELD_COMMAND_COUNTER, FIELD_PUBLIC_KEY_ID,  FIELD_ACTIVE_RECEIPT, FIELD_STORED_RECEIPT,
};

static void raise_count(Field field, int minimum) {
    if (ram.pending.counts[field] < minimum || DEFECT(raising_overwrites_count)) ram.pending.counts[field] = minimum;
}

void raise_all_counts(void) {
    for (int i = 0; i < QUEUE_LENGTH; i++) raise_count(BOOT_QUEUE[i], CHANGE_COUNT);
}

void raise_receipt_counts(void) {
    raise_count(FIELD_ACTIVE_RECEIPT, RECEIPT_COUNT - DEFECT(receipt_count_off_by_one));
    raise_count(FIELD_STORED_RECEIPT, RECEIPT_COUNT);
}

void raise_capabilities_counts(void) {
    raise_count(FIELD_CAPABILITIES, CAPABILITIES_COUNT - DEFECT(capabilities_count_off_by_one));
    raise_count(FIELD_ENFORCEMENT, CHANGE_COUNT);
    raise_count(FIELD_CONDITION, CHANGE_COUNT);
    raise_count(FIELD_STORED_VERSION, CHANGE_COUNT);
    raise_count(FIELD_AREA, DEFECT(capabilities_request_omits_area) ? 0 : CHANGE_COUNT);
}

/* Call after each boot, once the flash has its content. */
void announce_groups(void) {
    if ((capabilities.has_groups || DEFECT(announces_without_groups)) &&
        (!flash.membership.label || DEFECT(member_announces_groups)))
        raise_count(FIELD_CAPABILITIES, ANNOUNCEMENT_COUNT - DEFECT(announcement_count_off_by_one));
}

void record_membership_command(void) {
    PendingFields *pending = &ram.pending;
    if (!DEFECT(repeated_membership_repeats_no_condition)) pending->last_values[FIELD_CONDITION] = UINT64_MAX;
    if (!DEFECT(membership_keeps_announcement))
        pending->counts[FIELD_CAPABILITIES] = MIN(pending->counts[FIELD_CAPABILITIES], CHANGE_COUNT);
}

bool is_receipt_new(Field receipt_field, Field version_field) {
    return ram.pending.counts[receipt_field] > 3 + DEFECT(repeats_new_receipt_once) &&
           (is_pending(version_field) || DEFECT(repeats_known_receipt));
}

void reset_pending_fields(void) {
    memcpy(ram.pending.queue, BOOT_QUEUE, sizeof BOOT_QUEUE);
    raise_all_counts();
}

bool is_pending(Field field) { return ram.pending.counts[field] > 0; }

/* Move `field` to `index` of the queue, unless it is a field that is never pending. */
static void move_in_queue(Field field, int index) {
    Field *queue = ram.pending.queue;
    int i = 0;
    while (i < QUEUE_LENGTH && queue[i] != field) i++;
    if (i == QUEUE_LENGTH) return;
    for (; i < index; i++) queue[i] = queue[i + 1];
    for (; i > index; i--) queue[i] = queue[i - 1];
    queue[index] = field;
}

void mark_field_sent(Field field) {
    bool is_repeating = ram.group.repeat_counter && (ram.group.credit || DEFECT(receipt_count_is_kept_without_credit));
    bool is_kept = is_repeating && (field == FIELD_ACTIVE_RECEIPT || field == FIELD_STORED_RECEIPT);
    if (is_pending(field) && (!is_kept || DEFECT(repeated_receipt_lowers_count))) ram.pending.counts[field]--;
    bool is_announced = field == FIELD_CAPABILITIES && ram.pending.counts[field] > CAPABILITIES_COUNT &&
                        !DEFECT(announcement_goes_to_end_of_queue);
    if (!DEFECT(field_queue_never_rotates)) move_in_queue(field, is_announced ? 2 : QUEUE_LENGTH - 1);
}

static bool has_changed(Field field) {
    uint64_t difference = get_field_value(field) ^ ram.pending.last_values[field];
    if (field == FIELD_STIMULI && !DEFECT(cue_makes_stimuli_pending)) difference &= PULSE_COUNT_MASK;
    if (field == FIELD_STIMULI && DEFECT(pulse_makes_nothing_pending)) return false;
    if (field == FIELD_EPOCH && DEFECT(epoch_change_makes_nothing_pending)) return false;
    if (field == FIELD_AREA && DEFECT(area_change_makes_nothing_pending)) return false;
    return ram.pending.has_reported && difference;
}

static void refresh_fields(void) {
    static const Field rotation[] = {FIELD_CONDITION, FIELD_STORED_VERSION, FIELD_AREA,            FIELD_CAPABILITIES,
                                     FIELD_FIRMWARE,  FIELD_STIMULI,        FIELD_COMMAND_COUNTER, FIELD_PUBLIC_KEY_ID};
    PendingFields *pending = &ram.pending;
    pending->last_refresh_at =
        DEFECT(refresh_keeps_fixed_schedule) ? pending->last_refresh_at + REFRESH_INTERVAL_S : ram.timer;
    raise_count(FIELD_EPOCH, 1);
    raise_count(FIELD_ENFORCEMENT, !DEFECT(refresh_omits_enforcement));
    raise_count(FIELD_ACTIVE_RECEIPT, 1);
    raise_count(FIELD_STORED_RECEIPT, !DEFECT(refresh_omits_stored_receipt));
    raise_count(rotation[pending->refresh_index], 1);
    int rotation_length = sizeof rotation / sizeof *rotation - DEFECT(refresh_omits_public_key_id);
    pending->refresh_index = (pending->refresh_index + 1) % rotation_length;
    if (secure_element.cue_count != pending->refreshed_cue_count && !DEFECT(refresh_ignores_cues))
        raise_count(FIELD_STIMULI, 1);
    if (!DEFECT(refresh_compares_cues_with_zero)) pending->refreshed_cue_count = secure_element.cue_count;
}

/* Apply the changes of values and the refresh that precede the choice of a report. */
void update_pending_counts(void) {
    static const Field status_fields[] = {FIELD_ENFORCEMENT, FIELD_CONDITION, FIELD_STORED_VERSION};
    PendingFields *pending = &ram.pending;
    int front_index = 0;
    for (int i = 0; i < 3 && !DEFECT(changed_status_stays_in_queue); i++)
        if (has_changed(status_fields[i]))
            move_in_queue(status_fields[i], DEFECT(changed_status_is_queued_in_reverse) ? 0 : front_index++);
    for (int i = 0; i < QUEUE_LENGTH; i++) {
        Field field = BOOT_QUEUE[i];
        if (has_changed(field)) raise_count(field, CHANGE_COUNT - DEFECT(change_count_off_by_one));
        pending->last_values[field] = get_field_value(field);
    }
    if (!pending->has_reported) pending->last_refresh_at = ram.timer;
    pending->has_reported = true;
    int interval_s = REFRESH_INTERVAL_S + DEFECT(refreshes_late) - DEFECT(refreshes_early);
    if (ram.timer - pending->last_refresh_at >= interval_s) refresh_fields();

    if (!flash.active.version) pending->counts[FIELD_ACTIVE_RECEIPT] = 0;
    if (!flash.stored_count) pending->counts[FIELD_STORED_RECEIPT] = 0;
    if (!ram.has_valid_fix) pending->counts[FIELD_AREA] = 0;
}
