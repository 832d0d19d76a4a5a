/* What a new collar holds, and what survives a reboot and a loss of flash. */
#include "collar.h"

static void clear_ram(void) {
    ram = (Ram){.section_queue = {SECTION_ACTIVE, SECTION_PROGRESS, SECTION_STORED, SECTION_TELEMETRY}};
    ram.fix_error_m = 1;
    ram.group.credit = DEFECT(boots_without_credit) ? 0 : MAX_CREDIT;
    reset_pending_fields();
}

void reset_collar(void) {
    clear_ram();
    memset(&flash, 0, sizeof flash);
    memset(&secure_element, 0, sizeof secure_element);
    announce_groups();
}

void reboot_collar(void) {
    const Ram previous = ram;
    clear_ram();
    announce_groups();
    if (!DEFECT(reboot_keeps_epoch)) start_epoch();
    if (DEFECT(reboot_keeps_tag_counter)) ram.tag_counter = previous.tag_counter;
    if (DEFECT(reboot_keeps_receipt_cursor)) ram.last_earlier_version = previous.last_earlier_version;
    if (DEFECT(reboot_keeps_one_open_fence)) flash.open_count = MIN(flash.open_count, 1);
    if (DEFECT(reboot_loses_zones_of_open_fence)) flash.open[0].armed_zones = 0;
    if (DEFECT(reboot_keeps_hint)) ram.hint = previous.hint;
    if (DEFECT(reboot_keeps_runs)) memcpy(ram.runs, previous.runs, sizeof ram.runs);
    if (DEFECT(reboot_keeps_last_containment)) ram.last_containment = previous.last_containment;
    if (DEFECT(reboot_keeps_heard)) ram.group.is_heard = previous.group.is_heard;
    if (DEFECT(reboot_loses_membership)) flash.membership = (Membership){0};
    if (DEFECT(reboot_loses_correction_flag)) flash.active.is_correction = false;
    if (DEFECT(reboot_loses_stored_set)) flash.stored[0].reference_count = 0;
    if (DEFECT(reboot_loses_entered)) flash.has_entered = false;
    if (DEFECT(reboot_loses_stored_moves)) flash.stored_count = 0;
    if (DEFECT(reboot_loses_library)) flash.library_count = 0;
    if (DEFECT(reboot_loses_open_fences)) flash.open_count = 0;
    if (DEFECT(reboot_loses_armed_zones)) flash.armed_zones = 0;
    if (DEFECT(reboot_keeps_sequence)) ram.sequence = previous.sequence;
    if (DEFECT(reboot_keeps_credit)) ram.group.credit = previous.group.credit;
    if (DEFECT(reboot_keeps_group_transfer)) ram.group.transfer = previous.group.transfer;
    if (DEFECT(reboot_loses_period_pulses)) flash.period_pulse_count = 0;
    if (DEFECT(reboot_loses_command_counter)) secure_element.command_counter = 0;
    if (DEFECT(reboot_loses_escape_count)) secure_element.escape_count = 0;
    if (DEFECT(reboot_continues_pulse_period)) {
        ram.has_timer = true;
        ram.pulse_period_started_at = previous.pulse_period_started_at;
    }
}

void erase_flash(void) {
    const Membership previous_membership = flash.membership;
    int previous_pulse_count = flash.period_pulse_count;
    clear_ram();
    memset(&flash, 0, sizeof flash);
    announce_groups();
    if (!DEFECT(erase_keeps_epoch)) start_epoch();
    if (DEFECT(erase_keeps_membership)) flash.membership = previous_membership;
    if (DEFECT(erase_keeps_period_pulses)) flash.period_pulse_count = previous_pulse_count;
    if (DEFECT(erase_loses_highest_version)) secure_element.highest_version = 0;
    if (DEFECT(erase_loses_command_counter)) secure_element.command_counter = 0;
    if (DEFECT(erase_loses_escape_count)) secure_element.escape_count = 0;
    if (DEFECT(erase_loses_stimulus_counts)) secure_element.cue_count = secure_element.pulse_count = 0;
    if (DEFECT(erase_loses_public_key)) secure_element.has_public_key = false;
}
