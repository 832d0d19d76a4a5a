/* The choice of a protocol 3 report. */
#include "collar.h"

enum { MIN_WHOLE_REPORT_LIMIT = 40, WIDE_BRIEF_BYTES = 13, UNTAGGED_TIMEOUT_S = 600, WHOLE_REPORT = FIELD_COUNT };

bool is_acknowledging(void) {
    bool is_repeating = ram.group.repeat_counter && (ram.group.credit || DEFECT(repeats_receipt_without_credit));
    return ram.acknowledgement_counter || (is_repeating && !DEFECT(repeat_counter_sends_no_receipt));
}

static bool is_progress_idle(void) {
    return !ram.fragment_bitmap && (!ram.failure_state || DEFECT(failure_state_counts_as_idle));
}

static bool is_settled(void) {
    for (Field field = 0; field < FIELD_COUNT; field++)
        if (is_pending(field) && (field != FIELD_AREA || DEFECT(pending_area_prevents_brief))) return false;
    return is_progress_idle() && !is_acknowledging();
}

static bool allows_brief(const Telemetry *telemetry) {
    Point offset;
    return find_offset(telemetry, &offset) && (!has_group_progress() || DEFECT(brief_hides_group_progress));
}

static bool allows_wide_brief(const Telemetry *telemetry) {
    return (!has_group_progress() || DEFECT(wide_brief_hides_group_progress)) && telemetry->position &&
           (telemetry->containment != ESCAPED || DEFECT(sends_wide_brief_during_escape)) &&
           (!is_pending(FIELD_AREA) || DEFECT(sends_wide_brief_with_pending_area));
}

/* Return the field to send within a size limit of at least MIN_WHOLE_REPORT_LIMIT, or WHOLE_REPORT. */
static int choose_large_report(const Telemetry *telemetry) {
    bool has_escaped = telemetry->containment == ESCAPED;
    if (!is_settled()) return WHOLE_REPORT;
    if (has_group_progress() && (is_hurrying() || DEFECT(group_progress_field_needs_no_credit)) &&
        (!has_escaped || DEFECT(group_progress_hides_escape)))
        return FIELD_GROUP_PROGRESS;
    if (allows_brief(telemetry)) return FIELD_BRIEF;
    return allows_wide_brief(telemetry) ? FIELD_WIDE_BRIEF : WHOLE_REPORT;
}

static Field choose_small_report(int size_limit, const Telemetry *telemetry, bool may_use_queue) {
    ReportHistory *history = &ram.history;
    bool is_outranked = (DEFECT(unicast_progress_hides_escape) && ram.fragment_bitmap) ||
                        (DEFECT(receipt_hides_escape) && is_acknowledging());
    if (secure_element.escape_count != history->escape_count && !is_outranked) return FIELD_ENFORCEMENT;
    int timeout_s = UNTAGGED_TIMEOUT_S + DEFECT(untagged_timeout_is_late) - DEFECT(untagged_timeout_is_early);
    if (history->was_untagged && ram.timer - history->first_untagged_at >= timeout_s) return FIELD_ENFORCEMENT;

    if (ram.fragment_bitmap || (is_acknowledging() && ram.failure_state)) return FIELD_PROGRESS;
    if (is_acknowledging() && flash.stored_count && !DEFECT(acknowledges_only_active_move)) return FIELD_STORED_RECEIPT;
    if (is_acknowledging() && (flash.active.version || DEFECT(sends_receipt_of_version_zero)))
        return FIELD_ACTIVE_RECEIPT;
    if (has_group_progress() && (is_hurrying() || DEFECT(small_group_progress_needs_no_credit)) &&
        (is_progress_idle() || DEFECT(small_group_progress_hides_failure)))
        return FIELD_GROUP_PROGRESS;
    if (is_receipt_new(FIELD_ACTIVE_RECEIPT, FIELD_ENFORCEMENT)) return FIELD_ACTIVE_RECEIPT;
    if (is_receipt_new(FIELD_STORED_RECEIPT, FIELD_STORED_VERSION) && !DEFECT(repeats_only_new_active_receipt))
        return FIELD_STORED_RECEIPT;

    for (int i = 0; i < QUEUE_LENGTH && (may_use_queue || DEFECT(sends_consecutive_pending_fields)); i++) {
        history->was_from_queue = is_pending(ram.pending.queue[i]);
        if (history->was_from_queue) return ram.pending.queue[i];
    }
    if (is_progress_idle() && (!is_pending(FIELD_ENFORCEMENT) || DEFECT(brief_ignores_pending_enforcement)) &&
        (!is_pending(FIELD_CONDITION) || DEFECT(brief_ignores_pending_condition)) &&
        (!is_pending(FIELD_STORED_VERSION) || DEFECT(brief_ignores_pending_stored_version))) {
        if (allows_brief(telemetry)) return FIELD_BRIEF;
        int min_size = WIDE_BRIEF_BYTES + DEFECT(wide_brief_needs_14_bytes) - DEFECT(wide_brief_needs_12_bytes);
        if (size_limit >= min_size && allows_wide_brief(telemetry)) return FIELD_WIDE_BRIEF;
    }
    history->was_enforcement_fallback = !(telemetry->position && history->was_enforcement_fallback);
    return history->was_enforcement_fallback ? FIELD_ENFORCEMENT : FIELD_POSITION;
}

static bool fits_size_limit(const WholeReport *content, int size_limit, const Telemetry *telemetry) {
    BitWriter report = encode_whole_report(content, telemetry);
    return get_byte_count(&report) <= size_limit;
}

static WholeReport choose_whole_content(int size_limit, const Telemetry *telemetry) {
    Point offset;
    bool needs_receipts = is_acknowledging() || is_pending(FIELD_ACTIVE_RECEIPT) || is_pending(FIELD_STORED_RECEIPT);
    WholeReport content = {
        .has_receipts = needs_receipts && (!ram.fragment_bitmap || DEFECT(sends_receipts_during_transfer)) &&
                        (flash.active.version || flash.stored_count),
        .is_relative = find_offset(telemetry, &offset) && (!is_pending(FIELD_EPOCH) || DEFECT(epoch_allows_offset)),
    };
    for (Field field = FIELD_EPOCH; field <= FIELD_PUBLIC_KEY_ID; field++) {
        content.details |= is_pending(field) << field;
        if (!fits_size_limit(&content, size_limit, telemetry) && !DEFECT(details_exceed_size_limit))
            content.details &= ~(1u << field);
    }
    if (content.has_receipts && flash.stored_count)
        content.earlier_receipt_count = MIN(flash.stored_count - 1, is_acknowledging() ? 7 : 1);
    while (content.earlier_receipt_count && !fits_size_limit(&content, size_limit, telemetry))
        content.earlier_receipt_count--;
    return content;
}

static BitWriter send_whole_report(int size_limit, const Telemetry *telemetry) {
    WholeReport content = choose_whole_content(size_limit, telemetry);
    BitWriter report = encode_whole_report(&content, telemetry);
    if (content.earlier_receipt_count)
        ram.last_earlier_version = get_earlier_move(content.earlier_receipt_count - 1)->version;
    mark_field_sent(FIELD_ENFORCEMENT);
    mark_field_sent(FIELD_CONDITION);
    mark_field_sent(FIELD_STORED_VERSION);
    if (content.has_receipts) {
        mark_field_sent(FIELD_ACTIVE_RECEIPT);
        mark_field_sent(FIELD_STORED_RECEIPT);
    }
    if (telemetry->position && (!content.is_relative || DEFECT(offset_counts_as_area))) mark_field_sent(FIELD_AREA);
    for (Field field = FIELD_EPOCH; field <= FIELD_PUBLIC_KEY_ID; field++)
        if (content.details >> field & 1) mark_field_sent(field);
    return report;
}

BitWriter send_protocol_3_report(int size_limit, const Telemetry *telemetry) {
    ReportHistory *history = &ram.history;
    record_position(telemetry->position);
    update_pending_counts();
    bool may_use_queue = !history->was_from_queue;
    history->was_from_queue = false;
    int minimum = MIN_WHOLE_REPORT_LIMIT + DEFECT(whole_report_needs_41_bytes) - DEFECT(whole_report_needs_39_bytes);
    if (is_compact() && (telemetry->containment != ESCAPED || DEFECT(escape_is_compact))) {
        if (!DEFECT(compact_group_has_no_size_limit)) size_limit = MIN(size_limit, WIDE_BRIEF_BYTES);
        bool can_lower_power = capabilities.has_timed_hints || DEFECT(lowers_power_without_capability);
        if (can_lower_power && !DEFECT(low_priority_has_full_power)) ram.last_report_had_low_power |= has_low_priority();
    }
    int choice = size_limit >= minimum ? choose_large_report(telemetry)
                                       : (int)choose_small_report(size_limit, telemetry, may_use_queue);
    BitWriter report =
        choice == WHOLE_REPORT ? send_whole_report(size_limit, telemetry) : encode_field_report(choice, telemetry);
    if (choice != WHOLE_REPORT) mark_field_sent(choice);

    if (choice == FIELD_ENFORCEMENT || (choice == WHOLE_REPORT && !DEFECT(whole_report_records_no_escape_count)))
        history->escape_count = secure_element.escape_count;
    if (!history->was_untagged || DEFECT(untagged_timeout_runs_from_last_report))
        history->first_untagged_at = ram.timer;
    history->was_untagged = !is_tagged(choice);
    if (is_tagged(choice) || !DEFECT(untagged_report_keeps_sequence)) advance_sequence();
    count_group_report();
    return report;
}
