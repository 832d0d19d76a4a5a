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
    PUBLIC_KEY_BYTES = 32,
    SIGNATURE_BYTES = 64,
    PARAMETER_BYTES = 17,
    MAX_MEMBERS = 128,
    MAX_CREDIT = 24,
    FIRMWARE_MAJOR_VERSION = 3,
    MAX_MOVE_DATA_BYTES = MAX_CANONICAL_BYTES + 1 + 2 * MAX_REFERENCES,
    MAX_BODY_BYTES = 376,
    MAX_BODY_MOVES = MAX_BODY_BYTES * 8 / 11, /* A move occupies at least 11 bits. */
};
enum { DOMAIN_MOVE = 1, DOMAIN_ACTIVE, DOMAIN_STORED, DOMAIN_MOVE_LIST, DOMAIN_DUE_NOTICE };
enum { DOMAIN_COMMAND = 10, DOMAIN_SECRET_MASK, DOMAIN_REPORT, DOMAIN_RECEIPT_MASK };
enum { DERIVE_NETWORK_KEY = 8, DERIVE_APPLICATION_KEY, DERIVE_MEMBERSHIP_ID };
enum { COMMAND_MEMBERSHIP = 0x2c, COMMAND_PUBLIC_KEY, COMMAND_COLLAR_KEY };
enum { SECTION_ACTIVE, SECTION_PROGRESS, SECTION_STORED, SECTION_TELEMETRY, SECTION_COUNT };
typedef enum { NO_FENCE, NOT_ENFORCED, CONTAINED, ESCAPED } Containment;

/* The values up to FIELD_WIDE_BRIEF are the field ids of protocol 3. The last two stand for formats with a prefix. */
typedef enum {
    FIELD_GROUP_PROGRESS,
    FIELD_CONDITION,
    FIELD_STORED_VERSION,
    FIELD_POSITION,
    FIELD_AREA,
    FIELD_EPOCH,
    FIELD_CAPABILITIES,
    FIELD_FIRMWARE,
    FIELD_STIMULI,
    FIELD_COMMAND_COUNTER,
    FIELD_PUBLIC_KEY_ID,
    FIELD_ACTIVE_RECEIPT,
    FIELD_STORED_RECEIPT,
    FIELD_PROGRESS,
    FIELD_WIDE_BRIEF,
    FIELD_ENFORCEMENT,
    FIELD_BRIEF,
    FIELD_COUNT,
} Field;
enum { QUEUE_LENGTH = 12 };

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
    bool is_protocol_2, is_protocol_3; /* Protocol 3 sets both. */
    bool has_handover, has_slots, has_short_reports, has_timed_hints, has_corrections, has_groups;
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
    int reference_count; /* 0 unless the handover is a set. */
    uint16_t references[MAX_REFERENCES];
    Fence fence;
} Move;

typedef struct {
    uint32_t version;
    bool is_raw;
    int fragment_count;
} Transfer;

typedef struct {
    Move moves[MAX_BODY_MOVES];
    int move_count, kept_count;
    bool is_move_list, has_due_flag;
    Transfer transfer;
    uint32_t checksum; /* The expected checksum under this collar's key. */
} Body;

typedef struct {
    Fence fence;
    unsigned armed_zones; /* Bit i stands for ring i. */
} OpenFence;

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
    uint8_t dev_eui[8], key[KEY_BYTES], public_key[PUBLIC_KEY_BYTES];
    bool has_public_key;
    uint8_t escape_count;
    uint32_t highest_version, epoch, command_counter, cue_count, pulse_count;
} SecureElement;

typedef struct {
    uint8_t key[KEY_BYTES];
    uint32_t seed, address, frequency_hz;
    bool is_compact;
    int label; /* A label of 0 means no membership. */
    int phase_ms, slot_spreading_factor, members_per_slot, member_index;
    int window_offset_ms, window_spacing_ms, window_count, frame_spreading_factor, tolerance_ms;
} Membership;

typedef struct {
    int64_t uplink_ms;
    int channel_number;
    uint32_t session_period;
    struct {
        int64_t time_ms;
        uint32_t first_counter;
    } windows[MAX_GROUP_WINDOWS];
} Burst;

typedef struct {
    int kind;
    uint32_t counter;
    const uint8_t *content;
    int content_size;
    Membership membership; /* Decoded from the content of COMMAND_MEMBERSHIP. */
} Command;

typedef struct {
    uint8_t bitmap[MAX_MEMBERS / 8]; /* A big-endian integer whose bit of value 2^i names index i. */
} MemberSet;

typedef struct {
    bool has_tags;
    Transfer transfer;
    MemberSet members;
    const uint8_t *body;
    int body_size;
} Message;

typedef enum { MESSAGE_FAILED, MESSAGE_FINISHED, MESSAGE_ALREADY_HELD } MessageResult;

typedef struct {
    int message_id, fragment_count, fragment_size, held_count;
    int failure_report_count; /* Above 0 exactly if the transfer has failed; held_count is then 0. */
    uint8_t indices[MAX_FRAGMENTS], fragments[MAX_FRAGMENTS][MAX_GROUP_FRAME_BYTES];
    int64_t last_fragment_at;
} GroupTransfer;

typedef struct {
    GroupTransfer transfer;
    bool is_heard, has_finished_id;
    int finished_id, credit, repeat_counter, dispersal_counter;
    int64_t finished_at;
    Hint hint;
} GroupState;

/* The content of a whole report that the pending counts select. */
typedef struct {
    bool has_receipts, is_relative;
    unsigned details; /* Bit i stands for the field of id i. */
    int earlier_receipt_count;
} WholeReport;

typedef struct {
    int counts[FIELD_COUNT];
    uint64_t last_values[FIELD_COUNT];
    Field queue[QUEUE_LENGTH];
    bool has_reported;
    int64_t last_refresh_at;
    int refresh_index;
    uint32_t refreshed_cue_count;
} PendingFields;

/* What the choice of a report remembers of earlier reports. */
typedef struct {
    uint8_t escape_count;
    bool was_untagged, was_from_queue, was_enforcement_fallback;
    int64_t first_untagged_at;
} ReportHistory;

typedef struct {
    Move active, stored[MAX_PLAN_SIZE + 1]; /* The extra element is for plan_size_off_by_one. */
    Fence library[MAX_LIBRARY_SIZE];        /* The most recent fence is first. */
    OpenFence open[MAX_OPEN_FENCES];
    int stored_count, library_count, open_count;
    unsigned armed_zones;
    bool has_entered;
    Membership membership;
    int period_pulse_count;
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

    uint32_t sequence;
    bool has_timer, has_valid_fix, is_still;
    Point last_valid_position;
    int64_t pulse_period_started_at, still_since;
    PendingFields pending;
    ReportHistory history;
    GroupState group;
} Ram;

extern Capabilities capabilities;
extern SecureElement secure_element;
extern Flash flash;
extern Ram ram;

/* boot.c */
void reset_collar(void);
void reboot_collar(void);
void erase_flash(void);

/* bits.c */
uint32_t read_bits(BitReader *reader, int bit_count);
uint32_t read_version(BitReader *reader);
uint32_t read_small_version(BitReader *reader);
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
void compute_full_tag(int domain, uint32_t version, uint32_t argument, const uint8_t *data, int size, uint8_t *cmac);
uint32_t compute_tag(int domain, uint32_t version, uint32_t argument, const uint8_t *data, int size);
int encode_move_data(int domain, const Move *move, uint8_t *data);
uint32_t compute_move_tag(int domain, const Move *move);
uint32_t compute_receipt(int domain, const Move *move);

/* signature.c */
bool verify_signature(const uint8_t *signature, const uint8_t *data, int size);

/* fence.c */
int32_t reduce_longitude(int64_t longitude);
bool is_inside(const Fence *fence, Point position);
Fence extract_ring(const Fence *fence, int ring_index);
int encode_canonical(const Fence *fence, uint8_t *bytes);
bool are_fences_equal(const Fence *first, const Fence *second);
uint32_t compute_crc(const uint8_t *bytes, int size);
uint32_t compute_fingerprint(const Fence *fence);

/* body.c */
bool decode_body(const uint8_t *bytes, int size, Transfer transfer, Body *body);
bool verify_checksum(const Body *body, uint32_t checksum);

/* downlink.c */
void receive_downlink(const uint8_t *payload, int size);
Hint read_hint(BitReader *reader, bool allows_timed_hint);
void take_hint(Hint hint);
void expire_transfer(void);

/* commands.c */
bool receive_command(const uint8_t *data, int size);

/* counters.c */
uint32_t get_report_counter(void);
void start_epoch(void);
void advance_sequence(void);
void update_escape_count(Containment containment, bool is_valid_fix);

/* stimuli.c */
bool is_pulse_limit_reached(void);
bool give_stimulus(bool is_pulse);
void expire_pulse_period(void);
void set_motion(bool is_still);
bool is_motionless(void);

/* membership.c */
bool parse_membership(const uint8_t *content, Membership *membership);
void set_membership(const Membership *membership);
void derive_session_key(uint8_t prefix, uint32_t session_period, uint8_t *session_key);
void derive_membership_id(uint8_t *membership_id);
MemberSet read_member_set(BitReader *reader);
bool has_member(const MemberSet *members, int index);
int count_members_below(const MemberSet *members, int index);

/* bursts.c */
bool is_compact(void);
bool has_low_priority(void);
bool find_next_burst(int64_t earliest_ms, Burst *burst);

/* erasure.c */
void interpolate_fragment(const GroupTransfer *transfer, uint8_t index, uint8_t *fragment);

/* group_transfer.c */
bool receive_group_frame(const uint8_t *payload, int size);
bool find_group_body(Message *message);
void finish_group_transfer(void);
void expire_group_state(void);
bool has_group_progress(void);
void write_group_progress(BitWriter *writer);
bool is_hurrying(void);
void count_group_report(void);

/* messages.c */
bool read_message(BitReader *reader, Message *message);
MessageResult process_message(const uint8_t *bytes, int size);

/* moves.c */
void add_to_library(Fence fence);
uint32_t get_stored_version(void);
bool accept_body(const Body *body);
void activate_stored_moves(uint32_t due_version);

/* enforcement.c */
void switch_fence(const Move *move);
Containment process_fix(const Point *position);

/* report.c */
void write_progress(BitWriter *writer);
const Move *get_earlier_move(int index);
void write_stored_moves(BitWriter *writer, bool has_receipts, int earlier_receipt_count);
bool find_offset(const Telemetry *telemetry, Point *offset);
void write_position(BitWriter *writer, bool allows_offset, const Telemetry *telemetry);
BitWriter send_report(int size_limit, const Telemetry *telemetry);

/* report_fields.c */
void record_position(const Point *position);
bool is_tagged(Field field);
uint64_t get_field_value(Field field);
BitWriter encode_field_report(Field field, const Telemetry *telemetry);
BitWriter encode_whole_report(const WholeReport *content, const Telemetry *telemetry);

/* pending.c */
void reset_pending_fields(void);
void raise_all_counts(void);
void raise_receipt_counts(void);
void raise_capabilities_counts(void);
void announce_groups(void);
void record_membership_command(void);
void update_pending_counts(void);
bool is_pending(Field field);
bool is_receipt_new(Field receipt_field, Field version_field);
void mark_field_sent(Field field);

/* report_choice.c */
bool is_acknowledging(void);
BitWriter send_protocol_3_report(int size_limit, const Telemetry *telemetry);

/* timing.c */
void start_acknowledging(void);
int get_hint_interval(Hint hint);
int compute_regular_interval(void);
int compute_interval(bool *is_exact);
bool uses_low_power(Containment containment);
int64_t compute_slot_start(int spreading_factor, int64_t planned_ms);

#endif
