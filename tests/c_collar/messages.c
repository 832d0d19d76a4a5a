/* Decoding, authentication and processing of complete group messages. */
#include "collar.h"

#define SIGNATURE_CONTEXT "cuesta group"

enum { CONTENT_FENCE_BODY = 1, CONTENT_MOVE_LIST, CONTENT_DUE_MOVE_LIST };
enum { CONTEXT_BYTES = sizeof SIGNATURE_CONTEXT - 1, MOVE_HEADER_BYTES = 10 };
enum { CONTENT_OFFSET = CONTEXT_BYTES + KEY_BYTES + sizeof(MemberSet) };

static uint8_t signed_data[CONTENT_OFFSET + 1 + MAX_BODY_MOVES * (MOVE_HEADER_BYTES + MAX_MOVE_DATA_BYTES)];

/* Read a message up to the end of its body. Return false if that part is incomplete or malformed. */
bool read_message(BitReader *reader, Message *message) {
    message->has_tags = read_bits(reader, 1);
    message->transfer.is_raw = read_bits(reader, 1) && !DEFECT(message_is_never_raw);
    message->transfer.version = read_small_version(reader);
    message->body_size = read_bits(reader, 8);
    message->members = read_member_set(reader);
    message->body = reader->bytes + reader->offset / 8;
    reader->offset += 8 * message->body_size;
    return !reader->is_malformed && reader->offset <= reader->bit_count &&
           (message->body_size || DEFECT(accepts_empty_message_body));
}

/* Verify `signature` over `message`, whose content of `content_size` bytes is already in signed_data. */
static bool verify_content(const Message *message, const uint8_t *signature, int content_size) {
    memcpy(signed_data, SIGNATURE_CONTEXT, CONTEXT_BYTES);
    /* The defect keeps the id of the first group, and so accepts a replay of that group's messages. */
    static bool has_membership_id;
    if (!has_membership_id || !DEFECT(caches_membership_id)) derive_membership_id(signed_data + CONTEXT_BYTES);
    has_membership_id = true;
    memcpy(signed_data + CONTEXT_BYTES + KEY_BYTES, &message->members, sizeof(MemberSet));
    if (DEFECT(signature_covers_64_members)) memset(signed_data + CONTEXT_BYTES + KEY_BYTES, 0, 8);
    return verify_signature(signature, signed_data, CONTENT_OFFSET + content_size);
}

static bool verify_signed_body(const Message *message, const uint8_t *signature, const Body *body) {
    if (body->is_move_list ? DEFECT(skips_move_list_signature) : DEFECT(skips_fence_signature)) return true;
    if (DEFECT(skips_removal_signature) && !body->moves[0].fence.ring_count) return true;
    uint8_t *content = signed_data + CONTENT_OFFSET;
    bool has_due_flag = body->has_due_flag && !DEFECT(signature_omits_due_flag);
    content[0] = has_due_flag ? CONTENT_DUE_MOVE_LIST : body->is_move_list ? CONTENT_MOVE_LIST : CONTENT_FENCE_BODY;
    int size = 1;
    for (int i = 0; i < (DEFECT(signature_covers_only_first_move) ? 1 : body->move_count); i++) {
        const Move *move = &body->moves[i];
        uint8_t *header = content + size, *data = header + MOVE_HEADER_BYTES;
        int data_size = encode_move_data(DOMAIN_MOVE, move, data);
        if (DEFECT(signature_omits_handover)) data_size = encode_canonical(&move->fence, data);
        store_uint32(header, move->version);
        store_uint32(header + 4, DEFECT(signature_omits_activation_time) ? 0 : move->time);
        header[8] = DEFECT(signed_move_size_in_8_bits) ? 0 : data_size >> 8;
        header[9] = data_size;
        size += MOVE_HEADER_BYTES + data_size;
    }
    return verify_content(message, signature, size);
}

static bool verify_member_tag(const Message *message, const uint8_t *tags, const Body *body) {
    int rank = count_members_below(&message->members, flash.membership.member_index);
    for (int i = 0; DEFECT(accepts_tag_at_any_rank) && i < count_members_below(&message->members, MAX_MEMBERS); i++)
        if (verify_checksum(body, load_uint32(tags + 4 * i))) return true;
    return verify_checksum(body, load_uint32(tags + (DEFECT(reads_first_member_tag) ? 0 : 4 * rank))) ||
           DEFECT(skips_member_tag);
}

static MessageResult process_body(const Message *message, const uint8_t *authenticator) {
    static Body body;
    uint32_t version = message->transfer.version;
    if (version <= flash.active.version && !DEFECT(accepts_message_below_active)) return MESSAGE_ALREADY_HELD;
    if (version <= get_stored_version() && !DEFECT(accepts_message_below_stored)) return MESSAGE_ALREADY_HELD;
    if (version < secure_element.highest_version + DEFECT(rejects_message_of_highest_version) &&
        !DEFECT(accepts_message_below_highest_version))
        return MESSAGE_FINISHED;
    if (ram.fragment_bitmap && version < ram.transfer.version + DEFECT(rejects_message_of_unicast_version) &&
        !DEFECT(older_message_replaces_unicast_transfer))
        return MESSAGE_FINISHED;

    if (!decode_body(message->body, message->body_size, message->transfer, &body) ||
        !(message->has_tags ? verify_member_tag : verify_signed_body)(message, authenticator, &body) ||
        !accept_body(&body)) {
        if (DEFECT(failed_message_discards_unicast_transfer)) ram.fragment_bitmap = 0;
        if (DEFECT(failed_message_clears_failure_state)) ram.failure_state = 0;
        if (DEFECT(failed_message_is_acknowledged)) start_acknowledging();
        if (DEFECT(failed_message_raises_highest_version)) secure_element.highest_version = version;
        return MESSAGE_FAILED;
    }
    if (!DEFECT(accepted_message_keeps_unicast_transfer)) ram.fragment_bitmap = 0;
    if (!DEFECT(accepted_message_keeps_failure_state)) ram.failure_state = 0;
    if (!DEFECT(accepted_message_keeps_hint)) take_hint(ram.group.hint);
    if (!DEFECT(accepted_message_is_not_acknowledged)) start_acknowledging();
    return MESSAGE_FINISHED;
}

MessageResult process_message(const uint8_t *bytes, int size) {
    BitReader reader = {.bytes = bytes, .bit_count = 8 * size};
    Message message;
    if (!read_message(&reader, &message)) return MESSAGE_FAILED;
    int authenticator_size =
        message.has_tags ? 4 * count_members_below(&message.members, MAX_MEMBERS) : SIGNATURE_BYTES;
    int end = reader.offset / 8 + authenticator_size;
    if (end > size && !DEFECT(accepts_truncated_message)) return MESSAGE_FAILED;
    if (DEFECT(rejects_message_padding) && end < size) return MESSAGE_FAILED;

    if (!has_member(&message.members, flash.membership.member_index) && !DEFECT(skips_members_of_body))
        return DEFECT(message_for_others_fails) ? MESSAGE_FAILED : MESSAGE_FINISHED;
    return process_body(&message, bytes + reader.offset / 8);
}
