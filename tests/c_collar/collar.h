/* A collar written from the protocol specification in docs/firmware/, independently of the reference collar.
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
    MAX_GROUP_FRAME_BYTES = 51,
    MAX_GROUP_WINDOWS = 4,
    MAX_REFERENCES = 16,
    KEY_BYTES = 16,
    SETUP_MARKER = 0x34,
    PARAMETER_BYTES = 21,
    MAX_BODY_BYTES = 376,
    MAX_BODY_MOVES = MAX_BODY_BYTES * 8 / 11, /* A move occupies at least 11 bits. */
};
enum { DOMAIN_MOVE = 1, DOMAIN_ACTIVE, DOMAIN_STORED, DOMAIN_MOVE_LIST, DOMAIN_DUE_NOTICE };
enum { DOMAIN_SETUP = 6, DOMAIN_MASK, DOMAIN_NETWORK_KEY, DOMAIN_APPLICATION_KEY };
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
    bool is_protocol_2, has_handover, has_slots, has_short_reports, has_timed_hints, has_corrections, has_groups;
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
    bool has_time, has_handover, is_correction;
    int reference_count; /* This is 0 unless the handover is a set. */
    uint16_t references[MAX_REFERENCES];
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
    const Point *position; /* This is NULL without a valid fix. */
    Containment containment;
    int battery_percent;
} Telemetry;

typedef struct {
    uint8_t identifier[8]; /* This is the DevEUI, or the address and members of a group checksum. */
    uint8_t key[KEY_BYTES];
} Credentials;

typedef struct {
    Credentials credentials;
    uint32_t highest_version;
} SecureElement;

typedef struct {
    uint8_t parameters[PARAMETER_BYTES], key[KEY_BYTES];
    uint32_t seed, address, max_version, frequency_hz;
    int label; /* A label of 0 means no membership. */
    int phase_ms, slot_spreading_factor, members_per_slot, member_count, member_index;
    int window_offset_ms, window_spacing_ms, window_count, frame_spreading_factor, tolerance_ms;
} Membership;

typedef struct {
    int64_t uplink_ms;
    int channel_number;
    struct {
        int64_t time_ms;
        uint32_t first_counter;
    } windows[MAX_GROUP_WINDOWS];
} Burst;

typedef struct {
    Move active, stored[MAX_PLAN_SIZE + 1]; /* The extra element is for plan_size_off_by_one. */
    Fence library[MAX_LIBRARY_SIZE];        /* The most recent fence is first. */
    OpenFence open[MAX_OPEN_FENCES];
    int stored_count, library_count, open_count;
    unsigned armed_zones;
    bool has_entered;
    Membership membership;
} Flash;

typedef struct {
    int64_t timer, clock;
    bool has_valid_time;

    Transfer transfer;
    unsigned fragment_bitmap; /* This is nonzero exactly during a partial transfer. */
    uint8_t fragments[MAX_FRAGMENTS][MAX_DOWNLINK_BYTES];
    int fragment_sizes[MAX_FRAGMENTS], failure_state;
    int64_t last_fragment_at;
    uint32_t checksum_members; /* This is 0 unless the fragment with the last index came in a group frame. */
    bool has_heard_group;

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
void compute_cmac(const uint8_t *key, const uint8_t *message, int size, uint8_t *cmac);
void compute_full_tag(const Credentials *credentials, int domain, uint32_t version, uint32_t argument,
                      const uint8_t *data, int size, uint8_t *cmac);
uint32_t compute_tag(const Credentials *credentials, int domain, uint32_t version, uint32_t argument,
                     const uint8_t *data, int size);
uint32_t compute_move_tag(const Credentials *credentials, int domain, const Move *move);
uint32_t compute_receipt(int domain, const Move *move);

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
bool receive_group_frame(const uint8_t *payload, int size);
void expire_transfer(void);

/* groups.c */
bool apply_setup(const uint8_t *data, int size);
Credentials get_group_credentials(uint32_t members);
void derive_session_key(uint8_t domain, uint8_t *session_key);
bool find_next_burst(int64_t earliest_ms, Burst *burst);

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
int compute_regular_interval(void);
int compute_interval(bool *is_exact);
bool uses_low_power(Containment containment);
int get_slot_length(int spreading_factor);
int64_t compute_slot_start(int spreading_factor, int64_t planned_ms);

#endif
