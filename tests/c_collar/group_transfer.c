/* Group frames, the group transfer with its progress, and the credit. */
#include "collar.h"

enum { GROUP_TIMEOUT_S = 1800, FAILURE_REPORT_COUNT = 2, DISPERSED_REPORT_COUNT = 8 };
enum { MESSAGE_BUFFER_BYTES = 1024 }; /* A truncated message's body and tags end within this size. */

typedef struct {
    int message_id, fragment_count, index, size;
    bool is_addressed;
    Hint hint;
    const uint8_t *data;
} Frame;

/* Decode the `payload` of a group frame. Return false if it is malformed or addressed to other members. */
static bool parse_frame(const uint8_t *payload, int size, Frame *frame) {
    if (size > MAX_GROUP_FRAME_BYTES || (DEFECT(rejects_group_frame_of_51_bytes) && size == MAX_GROUP_FRAME_BYTES))
        if (!DEFECT(accepts_group_frame_of_52_bytes) || size > MAX_GROUP_FRAME_BYTES + 1) return false;
    BitReader reader = {.bytes = payload, .bit_count = 8 * size};
    frame->message_id = read_bits(&reader, 12);
    frame->fragment_count = read_bits(&reader, 3) + 1;
    frame->index = read_bits(&reader, 4);
    if (DEFECT(rejects_parity_fragment) && frame->index >= frame->fragment_count) return false;
    frame->hint = read_hint(&reader, DEFECT(reads_timed_hint_in_group_frame));
    frame->is_addressed = read_bits(&reader, 1);
    if (frame->is_addressed) {
        MemberSet members = read_member_set(&reader);
        if (!has_member(&members, flash.membership.member_index) && !DEFECT(skips_members_of_frame)) return false;
    }
    frame->data = payload + reader.offset / 8;
    frame->size = size - reader.offset / 8;
    return !reader.is_malformed;
}

static void set_finished_id(int message_id) {
    ram.group.has_finished_id = true;
    ram.group.finished_id = message_id;
    ram.group.finished_at = ram.timer;
}

static void repeat_receipt(Hint hint) {
    if (!DEFECT(repeat_counters_accumulate)) ram.group.repeat_counter = 0;
    ram.group.repeat_counter += 1 << hint.count_code;
    if (!DEFECT(repeated_receipt_keeps_group_hint)) ram.group.hint = hint;
    if (DEFECT(repeated_receipt_starts_acknowledging)) start_acknowledging();
}

static void start_dispersal(void) {
    ram.group.dispersal_counter = DISPERSED_REPORT_COUNT - DEFECT(dispersal_count_off_by_one);
}

static void complete_group_transfer(void) {
    const GroupTransfer transfer = ram.group.transfer;
    uint8_t bytes[MESSAGE_BUFFER_BYTES] = {0};
    for (int i = 0; i < transfer.fragment_count; i++)
        interpolate_fragment(&transfer, i, bytes + i * transfer.fragment_size);
    ram.group.transfer.held_count = 0;
    MessageResult result = process_message(bytes, transfer.fragment_count * transfer.fragment_size);
    if (result == MESSAGE_FAILED)
        ram.group.transfer.failure_report_count = FAILURE_REPORT_COUNT + DEFECT(reports_group_failure_three_times);
    if (result == MESSAGE_FAILED && !DEFECT(failure_starts_no_dispersal)) start_dispersal();
    if (result == MESSAGE_FINISHED || result == MESSAGE_ALREADY_HELD) set_finished_id(transfer.message_id);
    if (result == MESSAGE_FAILED && DEFECT(failed_message_sets_finished_id)) set_finished_id(transfer.message_id);
    if (result == MESSAGE_ALREADY_HELD && !DEFECT(old_message_repeats_no_receipt)) repeat_receipt(ram.group.hint);
}

/* Return the data of the held fragment of `index`, or NULL. */
static const uint8_t *find_fragment(int index) {
    for (int i = 0; i < ram.group.transfer.held_count; i++)
        if (ram.group.transfer.indices[i] == index) return ram.group.transfer.fragments[i];
    return NULL;
}

static bool keep_frame(const Frame *frame) {
    GroupTransfer *transfer = &ram.group.transfer;
    if (!transfer->held_count || (transfer->message_id != frame->message_id && !DEFECT(mixes_message_ids)) ||
        (transfer->fragment_count != frame->fragment_count && !DEFECT(mixes_group_fragment_counts)) ||
        (transfer->fragment_size != frame->size && !DEFECT(mixes_group_fragment_sizes)))
        *transfer =
            (GroupTransfer){frame->message_id, frame->fragment_count, frame->size, .last_fragment_at = ram.timer};
    if (find_fragment(frame->index)) {
        if (DEFECT(duplicate_frame_extends_transfer)) transfer->last_fragment_at = ram.timer;
        if (DEFECT(takes_hint_of_duplicate_frame)) ram.group.hint = frame->hint;
        return DEFECT(takes_duplicate_frame);
    }
    transfer->indices[transfer->held_count] = frame->index;
    memcpy(transfer->fragments[transfer->held_count++], frame->data, frame->size);
    if (!DEFECT(group_timeout_runs_from_first_fragment)) transfer->last_fragment_at = ram.timer;
    ram.group.hint = frame->hint;
    if (!ram.group.credit && !DEFECT(spent_credit_starts_no_dispersal)) start_dispersal();
    if (DEFECT(group_frame_sets_unicast_hint)) take_hint(frame->hint);
    if (DEFECT(group_frame_discards_unicast_transfer)) ram.fragment_bitmap = 0;
    if (DEFECT(group_frame_restores_credit)) ram.group.credit = MAX_CREDIT;
    if (DEFECT(new_transfer_clears_finished_id)) ram.group.has_finished_id = false;
    if (transfer->held_count == transfer->fragment_count) complete_group_transfer();
    return true;
}

/* Process the payload of a valid group frame, and return whether the collar takes it. */
bool receive_group_frame(const uint8_t *payload, int size) {
    if (!flash.membership.label && !DEFECT(takes_frame_without_membership)) return false;
    Frame frame;
    bool is_valid = parse_frame(payload, size, &frame);
    if (is_valid || !DEFECT(only_valid_frame_sets_heard)) ram.group.is_heard = true;
    if (!is_valid) return false;
    if (ram.group.has_finished_id && frame.message_id == ram.group.finished_id) {
        if (!frame.is_addressed && !DEFECT(unaddressed_frame_repeats_receipt)) return false;
        if (DEFECT(only_prompt_repeats_receipt) && frame.size) return false;
        if (DEFECT(prompt_extends_finished_id)) ram.group.finished_at = ram.timer;
        repeat_receipt(frame.hint);
        return true;
    }
    if (DEFECT(prompt_discards_group_transfer) && !frame.size) ram.group.transfer = (GroupTransfer){0};
    return (frame.size || DEFECT(keeps_prompt_as_fragment)) && keep_frame(&frame);
}

/* Find the message whose body is in the leading fragments. Its pointers are valid until the next call. */
bool find_group_body(Message *message) {
    static uint8_t bytes[MESSAGE_BUFFER_BYTES];
    const GroupTransfer *transfer = &ram.group.transfer;
    int size = 0;
    for (int i = 0; i < transfer->held_count; i++) {
        const uint8_t *fragment =
            DEFECT(body_uses_fragments_in_arrival_order) ? transfer->fragments[i] : find_fragment(i);
        if (!fragment || (DEFECT(body_uses_only_first_fragment) && i)) break;
        memcpy(bytes + size, fragment, transfer->fragment_size);
        size += transfer->fragment_size;
    }
    BitReader reader = {.bytes = bytes, .bit_count = 8 * size - DEFECT(body_needs_a_further_byte)};
    return read_message(&reader, message);
}

void finish_group_transfer(void) {
    if (DEFECT(unicast_body_clears_group_failure)) ram.group.transfer.failure_report_count = 0;
    if (!ram.group.transfer.held_count) return;
    if (!DEFECT(unicast_body_sets_no_finished_id)) set_finished_id(ram.group.transfer.message_id);
    ram.group.transfer = (GroupTransfer){0};
}

void expire_group_state(void) {
    int transfer_timeout_s =
        GROUP_TIMEOUT_S + DEFECT(group_transfer_expires_late) - DEFECT(group_transfer_expires_early);
    if (ram.timer - ram.group.transfer.last_fragment_at >= transfer_timeout_s) ram.group.transfer.held_count = 0;
    int id_timeout_s = GROUP_TIMEOUT_S + DEFECT(finished_id_expires_late) - DEFECT(finished_id_expires_early);
    if (ram.timer - ram.group.finished_at >= id_timeout_s) ram.group.has_finished_id = false;
}

bool has_group_progress(void) { return ram.group.transfer.held_count || ram.group.transfer.failure_report_count; }

void write_group_progress(BitWriter *writer) {
    const GroupTransfer *transfer = &ram.group.transfer;
    Message message;
    write_bits(writer, transfer->message_id, 12);
    write_bits(writer, transfer->held_count ? transfer->fragment_count - transfer->held_count : 0, 3);
    write_bits(writer, find_group_body(&message), 1);
}

bool is_hurrying(void) {
    bool is_repeating = ram.group.repeat_counter && !DEFECT(repeated_receipt_does_not_hurry);
    if (is_repeating && DEFECT(repeated_receipt_needs_no_credit)) return true;
    return (ram.group.credit > 0 || DEFECT(hurries_without_credit)) && (has_group_progress() || is_repeating);
}

/* Update the credit and the counters of the group for a report that has been built. */
void count_group_report(void) {
    GroupState *group = &ram.group;
    if (is_hurrying()) group->credit -= group->credit > 0;
    else if (DEFECT(credit_is_not_capped)) group->credit++;
    else if (DEFECT(idle_report_restores_all_credit)) group->credit = MAX_CREDIT;
    else if (!DEFECT(credit_never_recovers)) group->credit = MIN(group->credit + 1, MAX_CREDIT);
    if (group->dispersal_counter) group->dispersal_counter--;
    if (group->repeat_counter) group->repeat_counter--;
    if (group->transfer.failure_report_count) group->transfer.failure_report_count--;
}
