/* Decoding and verification of fence bodies and move lists. */
#include "collar.h"

static void reject_if(BitReader *reader, bool condition) { reader->is_malformed |= condition; }

/* Return the most recent fence whose fingerprint equals `fingerprint` under `mask`; reject the body if none does. */
static Fence find_fence(BitReader *reader, const Body *body, uint32_t fingerprint, uint32_t mask) {
    for (int i = body->move_count - 1; i >= 0 && !DEFECT(lookup_ignores_earlier_entries); i--) {
        const Fence *fence = &body->moves[DEFECT(lookup_prefers_earliest_entry) ? body->move_count - 1 - i : i].fence;
        if (fence->ring_count && (compute_fingerprint(fence) & mask) == fingerprint) return *fence;
    }
    for (int i = 0; i < flash.library_count; i++) {
        const Fence *fence = &flash.library[DEFECT(lookup_prefers_oldest) ? flash.library_count - 1 - i : i];
        if ((compute_fingerprint(fence) & mask) == fingerprint) return *fence;
    }
    reader->is_malformed = true;
    return (Fence){0};
}

static Point read_point(BitReader *reader) {
    int32_t x = (int32_t)read_bits(reader, 26) - LONGITUDE_LIMIT;
    int32_t y = (int32_t)read_bits(reader, 25) - LATITUDE_LIMIT;
    reject_if(reader, x >= LONGITUDE_LIMIT && !DEFECT(skips_point_longitude_check));
    reject_if(reader, y > LATITUDE_LIMIT && !DEFECT(skips_point_latitude_check));
    reject_if(reader, y == LATITUDE_LIMIT && DEFECT(rejects_maximum_latitude));
    return (Point){x, y};
}

static Point read_offset(BitReader *reader, Point previous, int kx, int ky) {
    int64_t x = previous.x + read_rice(reader, kx);
    int64_t y = previous.y + read_rice(reader, ky);
    reject_if(reader, llabs(y) > LATITUDE_LIMIT && !DEFECT(skips_offset_latitude_check));
    return (Point){DEFECT(offset_ignores_antimeridian) ? x : reduce_longitude(x), y};
}

/* Append a run of corners of `base` to `fence` at `index`, and return the next index. */
static int copy_run(BitReader *reader, const Fence *base, Fence *fence, int index) {
    int start = read_bits(reader, 5);
    int length = read_bits(reader, 5) + 1;
    if (DEFECT(clamps_run_to_base) && start < base->corner_count) length = MIN(length, base->corner_count - start);
    if (DEFECT(clamps_run_to_new_fence)) length = MIN(length, fence->corner_count - index);
    reject_if(reader, start + length > base->corner_count && !DEFECT(wraps_run_around_base));
    reject_if(reader, index + length > fence->corner_count);
    for (int i = 0; i < length && !reader->is_malformed; i++)
        fence->corners[index++] = base->corners[(start + i) % base->corner_count];
    return index;
}

static Fence read_shape(BitReader *reader, const Body *body, bool is_delta) {
    Fence fence = {.ring_count = read_bits(reader, 4)}, base = {0};
    for (int i = 0; i < fence.ring_count; i++) {
        int size = read_bits(reader, 5) + 3;
        fence.corner_count += size;
        reject_if(reader, fence.corner_count > MAX_CORNERS - DEFECT(rejects_32_corners));
        if (reader->is_malformed) return (Fence){0};
        fence.ring_sizes[i] = size;
    }
    int index = 0;
    if (is_delta) {
        base = find_fence(reader, body, read_bits(reader, 32), UINT32_MAX);
        reject_if(reader, !fence.ring_count && DEFECT(rejects_delta_without_rings));
        reject_if(reader, body->transfer.is_raw && DEFECT(rejects_delta_in_raw_transfer));
        if (DEFECT(base_becomes_most_recent)) add_to_library(base);
    } else if (body->transfer.is_raw || !fence.ring_count) {
        while (index < fence.corner_count) fence.corners[index++] = read_point(reader);
        return fence;
    } else {
        fence.corners[index++] = read_point(reader);
    }
    int kx = read_bits(reader, 5);
    int ky = read_bits(reader, 5);
    while (index < fence.corner_count && !reader->is_malformed) {
        Point previous = index ? fence.corners[index - 1] : base.corners[0];
        if (is_delta && read_bits(reader, 1)) index = copy_run(reader, &base, &fence, index);
        else fence.corners[index++] = read_offset(reader, previous, kx, ky);
    }
    return fence;
}

/* Decode a fence body into `body`, and return its expected checksum. */
static uint32_t read_fence_body(BitReader *reader, Body *body) {
    bool is_delta = read_bits(reader, 1);
    Move move = {.version = body->transfer.version, .has_time = read_bits(reader, 1)};
    if (move.has_time) move.time = read_bits(reader, 32);
    move.fence = read_shape(reader, body, is_delta);
    body->moves[body->move_count++] = move;
    return compute_move_tag(DOMAIN_MOVE, &move);
}

static const Fence *get_preceding_fence(const Body *body) {
    if (body->move_count) return &body->moves[body->move_count - 1].fence;
    if (body->kept_count && !DEFECT(preceding_fence_ignores_kept_moves))
        return &flash.stored[body->kept_count - 1].fence;
    return &flash.active.fence;
}

static void read_predecessor_set(BitReader *reader, Move *move) {
    reject_if(reader, !capabilities.has_corrections && !DEFECT(accepts_set_without_corrections));
    move->is_correction = read_bits(reader, 1);
    move->reference_count = read_bits(reader, 4) + 1;
    reject_if(reader, move->reference_count == MAX_REFERENCES && DEFECT(rejects_16_references));
    for (int i = 0; i < move->reference_count; i++) {
        move->references[i] = read_bits(reader, 16);
        reject_if(reader, i && move->references[i] < move->references[i - 1] && DEFECT(rejects_unsorted_references));
        for (int j = 0; j < i && DEFECT(rejects_repeated_reference); j++)
            reject_if(reader, move->references[i] == move->references[j]);
    }
}

static void read_entry(BitReader *reader, Body *body, Move move) {
    int handover_kind = read_bits(reader, 2);
    move.has_handover = handover_kind != 0;
    bool skips_check = handover_kind == 3 ? DEFECT(accepts_set_without_handover) : DEFECT(accepts_unsupported_handover);
    reject_if(reader, move.has_handover && !capabilities.has_handover && !skips_check);
    if (handover_kind == 1) move.handover = compute_fingerprint(get_preceding_fence(body));
    if (handover_kind == 2) move.handover = read_bits(reader, 32);
    if (handover_kind == 3) read_predecessor_set(reader, &move);
    int fence_kind = read_bits(reader, 2);
    reject_if(reader, fence_kind == 3 && !DEFECT(accepts_reserved_fence_kind));
    move.fence = fence_kind == 2 ? find_fence(reader, body, read_bits(reader, 16), 0xffff)
                                 : read_shape(reader, body, fence_kind == 1);
    if (!reader->is_malformed) body->moves[body->move_count++] = move;
}

/* Decode a move list into `body`, and return its expected checksum. */
static uint32_t read_move_list(BitReader *reader, Body *body) {
    read_bits(reader, 6);
    Move move = {.version = body->transfer.version, .has_time = read_bits(reader, 1)};
    if (move.has_time) {
        body->has_due_flag = read_bits(reader, 1);
        move.time = read_bits(reader, 32);
    }
    for (int i = 0; i < flash.stored_count && !DEFECT(move_list_keeps_no_moves); i++)
        body->kept_count += flash.stored[i].time < move.time + DEFECT(keeps_move_with_equal_time);
    read_entry(reader, body, move);

    uint32_t time_increment = 0;
    while (read_bits(reader, 1)) {
        uint32_t version_increment = read_bits(reader, 1) ? read_version(reader) : 1;
        if (read_bits(reader, 1)) time_increment = read_bits(reader, 32);
        reject_if(reader, !version_increment && !DEFECT(accepts_zero_version_increment));
        reject_if(reader, !time_increment && !DEFECT(accepts_zero_time_increment));
        reject_if(reader, move.version + version_increment >= 1 << 28 && !DEFECT(accepts_version_overflow));
        reject_if(reader, time_increment > UINT32_MAX - move.time && !DEFECT(accepts_time_overflow));
        move.version += version_increment;
        move.time += time_increment;
        if (!DEFECT(further_move_inherits_absent_time)) move.has_time = true;
        read_entry(reader, body, move);
    }

    uint8_t tags[4 * MAX_BODY_MOVES] = {0};
    for (int i = 0; i < body->move_count; i++)
        store_uint32(tags + 4 * i, compute_move_tag(DOMAIN_MOVE, &body->moves[i]));
    return compute_tag(DOMAIN_MOVE_LIST, body->transfer.version, body->has_due_flag, tags, 4 * body->move_count);
}

/* Decode the `size` bytes of a body that precede its checksum. Return false if it is malformed. */
bool decode_body(const uint8_t *bytes, int size, Transfer transfer, Body *body) {
    if (size <= 0 || size + 4 > (DEFECT(limits_body_to_255_bytes) ? 255 : MAX_BODY_BYTES)) return false;
    BitReader reader = {.bytes = bytes, .bit_count = 8 * size};
    body->move_count = body->kept_count = 0;
    body->has_due_flag = false;
    body->transfer = transfer;
    body->is_move_list = capabilities.is_protocol_2 && (bytes[0] >> 2 & 0x1f) == 0x0f;
    body->checksum = body->is_move_list ? read_move_list(&reader, body) : read_fence_body(&reader, body);
    reject_if(&reader, read_bits(&reader, -reader.offset & 7) && !DEFECT(accepts_nonzero_padding));
    reject_if(&reader, reader.offset != reader.bit_count && !DEFECT(accepts_trailing_bytes));
    return !reader.is_malformed;
}

bool verify_checksum(const Body *body, uint32_t checksum) {
    if (DEFECT(skips_removal_checksum) && !body->moves[0].fence.ring_count) return true;
    if (DEFECT(skips_move_list_checksum) && body->is_move_list) return true;
    uint32_t difference = body->checksum ^ checksum;
    if (DEFECT(ignores_first_checksum_byte)) difference <<= 8;
    if (DEFECT(ignores_last_checksum_byte)) difference >>= 8;
    return !difference;
}
