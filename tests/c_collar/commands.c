/* The commands of protocol 3. */
#include "collar.h"

enum { COMMAND_HEADER_BYTES = 5, TAG_BYTES = 4, MEMBERSHIP_BYTES = PARAMETER_BYTES + KEY_BYTES };

static bool has_content_size(const Command *command, int expected_size) {
    return command->content_size == expected_size ||
           (DEFECT(accepts_command_with_trailing_bytes) && command->content_size > expected_size);
}

/* Decode an unmasked command without its tag. Return false if its kind, its length or a value is invalid. */
static bool parse_command(const uint8_t *bytes, int size, Command *command) {
    if (size < COMMAND_HEADER_BYTES) return false;
    const uint8_t *content = bytes + COMMAND_HEADER_BYTES;
    *command = (Command){bytes[0], load_uint32(bytes + 1), content, size - COMMAND_HEADER_BYTES, {{0}}};
    switch (command->kind) {
    case COMMAND_MEMBERSHIP:
        if (!capabilities.has_groups && !DEFECT(accepts_unsupported_membership)) return false;
        if (!command->content_size) return true;
        if (DEFECT(treats_short_membership_as_none) && command->content_size < KEY_BYTES) return true;
        return has_content_size(command, MEMBERSHIP_BYTES) && parse_membership(content, &command->membership);
    case COMMAND_PUBLIC_KEY:
        return has_content_size(command, PUBLIC_KEY_BYTES);
    case COMMAND_COLLAR_KEY:
        return has_content_size(command, KEY_BYTES);
    }
    return false;
}

static bool is_fresh(const Command *command) {
    if (command->kind == COMMAND_COLLAR_KEY && !DEFECT(collar_key_needs_higher_counter)) return true;
    if (command->kind == COMMAND_MEMBERSHIP && DEFECT(accepts_replayed_membership)) return true;
    if (command->kind == COMMAND_PUBLIC_KEY && DEFECT(accepts_replayed_public_key)) return true;
    if (DEFECT(compares_command_counter_as_signed))
        return (int32_t)command->counter > (int32_t)secure_element.command_counter;
    if (DEFECT(command_counter_wraps)) return (int32_t)(command->counter - secure_element.command_counter) > 0;
    if (DEFECT(accepts_equal_command_counter)) return command->counter >= secure_element.command_counter;
    return command->counter > secure_element.command_counter;
}

/* Apply an authenticated `command`. Return false, and change nothing, if its counter is too low. */
static bool apply_command(const Command *command) {
    if (!is_fresh(command)) return false;
    if (command->counter > secure_element.command_counter || !DEFECT(collar_key_keeps_higher_counter))
        secure_element.command_counter = command->counter;
    switch (command->kind) {
    case COMMAND_MEMBERSHIP:
        if (command->membership.label || !DEFECT(ignores_command_to_leave)) set_membership(&command->membership);
        record_membership_command();
        break;
    case COMMAND_PUBLIC_KEY:
        if (DEFECT(keeps_first_public_key) && secure_element.has_public_key) break;
        memcpy(secure_element.public_key, command->content, PUBLIC_KEY_BYTES);
        secure_element.has_public_key = true;
        break;
    case COMMAND_COLLAR_KEY:
        memcpy(secure_element.key, command->content, KEY_BYTES);
        if (!DEFECT(collar_key_keeps_epoch)) secure_element.epoch = 0;
        if (!DEFECT(collar_key_keeps_sequence)) ram.sequence = 0;
        if (DEFECT(collar_key_clears_escape_count)) secure_element.escape_count = 0;
        if (DEFECT(collar_key_clears_highest_version)) secure_element.highest_version = 0;
    }
    return true;
}

static bool skips_tag(const Command *command) {
    switch (command->kind) {
    case COMMAND_MEMBERSHIP:
        return command->content_size ? DEFECT(skips_membership_tag) : DEFECT(skips_tag_of_command_to_leave);
    case COMMAND_PUBLIC_KEY:
        return DEFECT(skips_public_key_tag);
    }
    return DEFECT(skips_collar_key_tag);
}

/* Unmask, verify and apply the `data` of a unicast fragment. Return whether the command was applied. */
bool receive_command(const uint8_t *data, int size) {
    if (size < COMMAND_HEADER_BYTES + TAG_BYTES) return false;
    size -= TAG_BYTES;
    uint8_t bytes[MAX_DOWNLINK_BYTES], mask[KEY_BYTES], tag_data[MAX_DOWNLINK_BYTES] = {data[0]};
    memcpy(bytes, data, size);
    uint32_t counter = load_uint32(data + 1);
    int content_size = size - COMMAND_HEADER_BYTES;
    if ((data[0] == COMMAND_MEMBERSHIP || data[0] == COMMAND_COLLAR_KEY) && content_size >= KEY_BYTES) {
        uint32_t argument = DEFECT(mask_ignores_counter) ? 0 : counter;
        compute_full_tag(DOMAIN_SECRET_MASK, 0, argument, data + size, TAG_BYTES, mask);
        for (int i = 0; i < KEY_BYTES; i++) bytes[size - KEY_BYTES + i] ^= mask[i];
    }
    memcpy(tag_data + 1, bytes + COMMAND_HEADER_BYTES, content_size);
    uint32_t difference =
        compute_tag(DOMAIN_COMMAND, 0, counter, tag_data, 1 + content_size) ^ load_uint32(data + size);
    if (DEFECT(ignores_first_command_tag_byte)) difference <<= 8;
    if (DEFECT(ignores_last_command_tag_byte)) difference >>= 8;

    Command command;
    bool is_valid = parse_command(DEFECT(secret_stays_masked) ? data : bytes, size, &command);
    if (is_valid && (!difference || skips_tag(&command))) return apply_command(&command);
    bool raises_counter = difference ? DEFECT(forged_command_raises_counter) : DEFECT(invalid_command_raises_counter);
    if (raises_counter && counter > secure_element.command_counter) secure_element.command_counter = counter;
    return false;
}
