/* A collar written from docs/firmware/protocol.md and docs/firmware/collar-test.md, independently of the reference collar.
 * Keep it independent: change it only from the specification. */
#ifndef COLLAR_H
#define COLLAR_H

#include <stdbool.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>

#define MIN(a, b) ((a) < (b) ? (a) : (b))

typedef enum {
    NO_DEFECT,
#define DEFINE_DEFECT(name, profile) DEFECT_##name,
#include "defects.def"
#undef DEFINE_DEFECT
} Defect;

extern Defect selected_defect;
#define DEFECT(name) (selected_defect == DEFECT_##name)

enum {
    LONGITUDE_LIMIT = 18000000,
    LATITUDE_LIMIT = 9000000,
    MAX_CORNERS = 32,
    MAX_RINGS = MAX_CORNERS / 3,
    MAX_CANONICAL_BYTES = MAX_RINGS + 8 * MAX_CORNERS,
    MAX_LIBRARY_SIZE = 31 * 8,
    MAX_PLAN_SIZE = 31,
    MAX_OPEN_FENCES = 8,
    MAX_FRAGMENTS = 8,
    MAX_DOWNLINK_BYTES = 242,
    MAX_UPLINK_BYTES = 51,
    MAX_BODY_BYTES = 376,
    MAX_BODY_MOVES = MAX_BODY_BYTES * 8 / 11, /* A move occupies at least 11 bits. */
};
enum { DOMAIN_MOVE = 1, DOMAIN_ACTIVE, DOMAIN_STORED, DOMAIN_MOVE_LIST, DOMAIN_DUE_NOTICE };
enum { SECTION_ACTIVE, SECTION_PROGRESS, SECTION_STORED, SECTION_TELEMETRY, SECTION_COUNT };
typedef enum { NO_FENCE, NOT_ENFORCED, CONTAINED, ESCAPED } Containment;

typedef struct {
    const uint8_t *bytes;
    int bit_count, offset;
    bool is_malformed;
} BitReader;

typedef struct {
    uint8_t bytes[128];
    int bit_count;
} BitWriter;

typedef struct {
    bool is_protocol_2, has_handover, has_slots, has_short_reports, has_timed_hints;
    int library_size, plan_size, max_downlink_bytes;
    uint32_t field;
} Capabilities;

typedef struct {
    int32_t x, y;
} Point;

typedef struct {
    int ring_count, corner_count;
    uint8_t ring_sizes[MAX_RINGS];
    Point corners[MAX_CORNERS];
} Fence;

typedef struct {
    uint32_t version, time, handover;
    bool has_time, has_handover;
    Fence fence;
} Move;

typedef struct {
    Move moves[MAX_BODY_MOVES];
    int move_count, kept_count;
    bool has_due_flag;
} Body;

typedef struct {
    Fence fence;
    unsigned armed_zones; /* Bit i stands for ring i. */
} OpenFence;

typedef struct {
    uint32_t version;
    bool is_raw;
    int fragment_count;
} Transfer;

typedef struct {
    int interval_code, count_code, next_uplink_s;
    bool has_low_power;
} Hint;

typedef struct {
    int fix_count;
    int64_t started_at;
} Run;

typedef struct {
    const Point *position; /* NULL without a valid fix. */
    Containment containment;
    int battery_percent;
} Telemetry;

typedef struct {
    uint8_t dev_eui[8], key[16];
    uint32_t highest_version;
} SecureElement;

typedef struct {
    Move active, stored[MAX_PLAN_SIZE + 1]; /* The extra element is for plan_size_off_by_one. */
    Fence library[MAX_LIBRARY_SIZE];        /* Most recent first. */
    OpenFence open[MAX_OPEN_FENCES];
    int stored_count, library_count, open_count;
    unsigned armed_zones;
    bool has_entered;
} Flash;

typedef struct {
    int64_t timer, clock;
    bool has_valid_time;

    Transfer transfer;
    unsigned fragment_bitmap; /* Nonzero exactly during a partial transfer. */
    uint8_t fragments[MAX_FRAGMENTS][MAX_DOWNLINK_BYTES];
    int fragment_sizes[MAX_FRAGMENTS], failure_state;
    int64_t last_fragment_at;

    Run runs[MAX_RINGS]; /* Index 0 ends the handover; index i arms ring i. */
    int fix_error_m;
    Containment last_containment;

    Hint hint;
    bool last_report_had_low_power;
    int acknowledgement_counter, tag_counter, reports_since_hint, full_report_count;
    int64_t last_full_report_at;
    uint32_t last_earlier_version, last_status_bits;
    int section_queue[SECTION_COUNT];
    BitWriter last_sections[SECTION_COUNT];
} Ram;

extern Capabilities capabilities;
extern SecureElement secure_element;
extern Flash flash;
extern Ram ram;

/* bits.c */
uint32_t read_bits(BitReader *reader, int bit_count);
uint32_t read_version(BitReader *reader);
int64_t read_rice(BitReader *reader, int k);
void write_bits(BitWriter *writer, uint32_t value, int bit_count);
void write_version(BitWriter *writer, uint32_t version);
void write_small_version(BitWriter *writer, uint32_t version);
void write_point(BitWriter *writer, Point point);
int get_byte_count(const BitWriter *writer);
uint32_t load_uint32(const uint8_t *bytes);
void store_uint32(uint8_t *bytes, uint32_t value);

/* tags.c */
uint32_t compute_tag(int domain, uint32_t version, uint32_t argument, const uint8_t *data, int size);
uint32_t compute_move_tag(int domain, const Move *move);

/* fence.c */
int32_t reduce_longitude(int64_t longitude);
bool is_inside(const Fence *fence, Point position);
Fence extract_ring(const Fence *fence, int ring_index);
int encode_canonical(const Fence *fence, uint8_t *bytes);
bool are_fences_equal(const Fence *first, const Fence *second);
uint32_t compute_fingerprint(const Fence *fence);

/* body.c */
bool decode_body(const uint8_t *bytes, int size, Body *body);

/* downlink.c */
void receive_downlink(const uint8_t *payload, int size);
void expire_transfer(void);

/* moves.c */
void add_to_library(Fence fence);
bool accept_body(const Body *body);
void activate_stored_moves(uint32_t due_version);

/* enforcement.c */
void switch_fence(const Move *move);
Containment process_fix(const Point *position);

/* report.c */
BitWriter send_report(int size_limit, const Telemetry *telemetry);

/* timing.c */
void start_acknowledging(void);
int compute_interval(bool *is_exact);
bool uses_low_power(Containment containment);
int64_t compute_slot_start(int spreading_factor, int64_t planned_ms);

#endif
