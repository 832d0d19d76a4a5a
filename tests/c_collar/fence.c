/* The point-in-fence test, the canonical form and the fingerprint. */
#include "collar.h"

int32_t reduce_longitude(int64_t longitude) {
    const int64_t modulus = 2 * LONGITUDE_LIMIT;
    return ((longitude + LONGITUDE_LIMIT) % modulus + modulus) % modulus - LONGITUDE_LIMIT;
}

static Point subtract_points(Point point, Point origin) {
    int32_t x = point.x - origin.x;
    return (Point){DEFECT(containment_ignores_antimeridian) ? x : reduce_longitude(x), point.y - origin.y};
}

static bool crosses_edge(Point position, Point start, Point end) {
    if (start.y > end.y) return crosses_edge(position, end, start);
    if (position.y < start.y || position.y >= end.y + DEFECT(counts_vertex_twice)) return false;
    int64_t left = (int64_t)(position.x - start.x) * (end.y - start.y);
    int64_t right = (int64_t)(end.x - start.x) * (position.y - start.y);
    if (DEFECT(cross_product_in_32_bits)) return (int32_t)left < (int32_t)right;
    if (DEFECT(cross_product_in_float)) return (float)left < (float)right;
    return DEFECT(edge_comparison_inclusive) ? left <= right : left < right;
}

static bool is_in_bounding_box(const Fence *fence, Point position) {
    unsigned sides = 0;
    for (int i = 0; i < fence->corner_count; i++) {
        Point offset = subtract_points(fence->corners[i], position);
        sides |= (offset.x > 0 ? 1 : 2) | (offset.y > 0 ? 4 : 8);
    }
    return sides == 15;
}

bool is_inside(const Fence *fence, Point position) {
    if (DEFECT(tests_only_bounding_box)) return is_in_bounding_box(fence, position);
    int ring_count = fence->ring_count;
    if (DEFECT(ignores_exclusion_zones)) ring_count = MIN(ring_count, 1);
    if (DEFECT(tests_only_first_exclusion_zone)) ring_count = MIN(ring_count, 2);
    if (DEFECT(tests_only_eight_rings)) ring_count = MIN(ring_count, 8);
    const Point origin = fence->corners[0], *ring = fence->corners;
    bool is_odd = false;
    for (int ring_index = 0; ring_index < ring_count; ring_index++) {
        int size = fence->ring_sizes[ring_index];
        for (int i = 0; i < size - DEFECT(omits_closing_edge); i++)
            is_odd ^= crosses_edge(subtract_points(position, origin), subtract_points(ring[i], origin),
                                   subtract_points(ring[(i + 1) % size], origin));
        ring += size;
    }
    return is_odd;
}

Fence extract_ring(const Fence *fence, int ring_index) {
    int start = 0, size = fence->ring_sizes[ring_index];
    for (int i = 0; i < ring_index; i++) start += fence->ring_sizes[i];
    Fence ring = {.ring_count = 1, .corner_count = size, .ring_sizes = {size}};
    memcpy(ring.corners, fence->corners + start, size * sizeof(Point));
    return ring;
}

int encode_canonical(const Fence *fence, uint8_t *bytes) {
    const Point *corner = fence->corners;
    int size = 0;
    for (int ring_index = 0; ring_index < fence->ring_count; ring_index++) {
        bytes[size++] = fence->ring_sizes[ring_index];
        for (int i = 0; i < fence->ring_sizes[ring_index]; i++, corner++, size += 8) {
            store_uint32(bytes + size, corner->x);
            store_uint32(bytes + size + 4, corner->y);
        }
    }
    return size;
}

bool are_fences_equal(const Fence *first, const Fence *second) {
    if (DEFECT(compares_fences_by_fingerprint)) return compute_fingerprint(first) == compute_fingerprint(second);
    return first->ring_count == second->ring_count &&
           (DEFECT(equality_ignores_ring_sizes) || !memcmp(first->ring_sizes, second->ring_sizes, first->ring_count)) &&
           !memcmp(first->corners, second->corners, first->corner_count * sizeof(Point));
}

static void build_crc_table(uint32_t *table) {
    for (int i = 0; i < 256; i++) {
        table[i] = i;
        for (int bit = 0; bit < 8; bit++) table[i] = table[i] >> 1 ^ (table[i] & 1 ? 0xedb88320 : 0);
    }
}

uint32_t compute_crc(const uint8_t *bytes, int size) {
    static uint32_t table[256];
    if (!table[1]) build_crc_table(table);
    uint32_t crc = UINT32_MAX;
    for (int i = 0; i < size; i++) crc = crc >> 8 ^ table[(crc ^ bytes[i]) & 0xff];
    return ~crc;
}

uint32_t compute_fingerprint(const Fence *fence) {
    uint8_t bytes[MAX_CANONICAL_BYTES];
    return compute_crc(bytes, encode_canonical(fence, bytes));
}
