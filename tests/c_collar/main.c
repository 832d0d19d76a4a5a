/* The command line and the line protocol of docs/firmware/collar-test.md. */
#include <inttypes.h>
#include <stdio.h>

#include "collar.h"

#define PROTOCOL_3_PREFIX "protocol-3-"
#define USAGE                                                                                                \
    "collar CAPABILITIES [DEFECT], where CAPABILITIES is protocol-1, protocol-1-large, 6 hexadecimal digits " \
    "for protocol 2, or " PROTOCOL_3_PREFIX " and 6 hexadecimal digits"

enum { MAX_LINE_BYTES = 1024 };

Defect selected_defect;
Capabilities capabilities;
SecureElement secure_element;
Flash flash;
Ram ram;

static _Noreturn void exit_with_error(const char *message, const char *value) {
    fprintf(stderr, "%s: %s\n", message, value);
    exit(2);
}

static Capabilities parse_capabilities(const char *text) {
    Capabilities protocol_1 = {.library_size = 8, .plan_size = 1, .max_downlink_bytes = 51};
    if (!strcmp(text, "protocol-1")) return protocol_1;
    protocol_1.max_downlink_bytes = MAX_DOWNLINK_BYTES;
    if (!strcmp(text, "protocol-1-large")) return protocol_1;
    bool is_protocol_3 = !strncmp(text, PROTOCOL_3_PREFIX, strlen(PROTOCOL_3_PREFIX));
    if (is_protocol_3) text += strlen(PROTOCOL_3_PREFIX);
    char *end;
    uint32_t field = strtoul(text, &end, 16);
    Capabilities parsed = {
        .is_protocol_2 = true,
        .is_protocol_3 = is_protocol_3,
        .field = field,
        .library_size = (field >> 19 & 31) * 8,
        .plan_size = field >> 14 & 31,
        .max_downlink_bytes = field >> 6 & 255,
        .has_handover = field >> 5 & 1,
        .has_slots = field >> 4 & 1,
        .has_short_reports = field >> 3 & 1,
        .has_timed_hints = field >> 2 & 1,
        .has_corrections = field >> 1 & 1,
        .has_groups = field & 1,
    };
    if (*end || end != text + 6 || !parsed.library_size || !parsed.plan_size || parsed.max_downlink_bytes < 51 ||
        parsed.max_downlink_bytes > MAX_DOWNLINK_BYTES || (parsed.has_groups && !is_protocol_3))
        exit_with_error("invalid CAPABILITIES", text);
    return parsed;
}

static Defect parse_defect(const char *text) {
#define DEFINE_DEFECT(name, profile) \
    if (!strcmp(text, #name)) return DEFECT_##name;
#include "defects.def"
    exit_with_error("unknown DEFECT", text);
}

static const char *read_argument(void) {
    const char *argument = strtok(NULL, " \r\n");
    if (!argument) exit_with_error("invalid command", "missing argument");
    return argument;
}

static int64_t read_integer(void) { return atoll(read_argument()); }

static int read_hex(uint8_t *bytes, int capacity) {
    const char *text = read_argument();
    int size = strlen(text) / 2;
    for (int i = 0; i < size; i++)
        if (i == capacity || sscanf(text + 2 * i, "%2hhx", &bytes[i]) != 1) exit_with_error("invalid bytes", text);
    return size;
}

/* Parse a POSITION into `position` and return it, or return NULL for no valid fix. */
static const Point *read_position(Point *position) {
    const char *longitude = read_argument();
    if (!strcmp(longitude, "-")) return NULL;
    position->x = atoll(longitude);
    position->y = read_integer();
    return position;
}

static void print_hex(const uint8_t *bytes, int size) {
    for (int i = 0; i < size; i++) printf("%02x", bytes[i]);
    puts(size ? "" : "-");
}

static void handle_reset(void) {
    reset_collar();
    read_hex(secure_element.dev_eui, sizeof secure_element.dev_eui);
    read_hex(secure_element.key, sizeof secure_element.key);
    if (capabilities.is_protocol_3) printf("%06" PRIx32 " %d.0.0\n", capabilities.field, FIRMWARE_MAJOR_VERSION);
    else if (capabilities.is_protocol_2) printf("%06" PRIx32 "\n", capabilities.field);
    else puts("-");
}

static void handle_provision(void) {
    read_hex(secure_element.public_key, PUBLIC_KEY_BYTES);
    secure_element.has_public_key = true;
    puts("ok");
}

static void handle_time(void) {
    ram.timer = read_integer();
    const char *clock = read_argument();
    ram.has_valid_time = strcmp(clock, "-");
    if (ram.has_valid_time) ram.clock = atoll(clock);
    if (DEFECT(timer_follows_clock) && ram.has_valid_time) ram.timer = ram.clock;
    expire_transfer();
    expire_group_state();
    expire_pulse_period();
    activate_stored_moves(0);
    puts("ok");
}

static void handle_downlink(void) {
    uint8_t payload[MAX_LINE_BYTES / 2];
    receive_downlink(payload, read_hex(payload, sizeof payload));
    puts("ok");
}

static void handle_error(void) {
    ram.fix_error_m = read_integer();
    puts("ok");
}

static void handle_fix(void) {
    Point position;
    printf("%d\n", process_fix(read_position(&position)));
}

static void handle_report(void) {
    Point position;
    int size_limit = read_integer();
    Telemetry telemetry = {.battery_percent = read_integer()};
    telemetry.position = read_position(&position);
    telemetry.containment = process_fix(telemetry.position);
    BitWriter report = send_report(size_limit, &telemetry);
    print_hex(report.bytes, get_byte_count(&report));
}

static void handle_fence(void) {
    uint8_t bytes[MAX_CANONICAL_BYTES];
    printf("%" PRIu32 " ", flash.active.version);
    print_hex(bytes, encode_canonical(&flash.active.fence, bytes));
}

static void handle_interval(void) {
    bool is_exact;
    int interval_s = compute_interval(&is_exact);
    printf("%d %s\n", interval_s, is_exact ? "exact" : "jitter");
}

static void handle_power(void) { puts(ram.last_report_had_low_power ? "low" : "normal"); }

static void handle_slot(void) {
    int spreading_factor = read_integer();
    printf("%" PRId64 "\n", compute_slot_start(spreading_factor, read_integer()));
}

static void handle_stimulus(void) { puts(give_stimulus(!strcmp(read_argument(), "pulse")) ? "given" : "withheld"); }

static void handle_motion(void) {
    set_motion(!strcmp(read_argument(), "still"));
    puts("ok");
}

static void handle_group(void) {
    uint32_t session_period = read_integer();
    const Membership *membership = &flash.membership;
    if (!membership->label) {
        puts("-");
        return;
    }
    printf("%08" PRIx32, membership->address);
    for (int prefix = DERIVE_NETWORK_KEY; prefix <= DERIVE_APPLICATION_KEY; prefix++) {
        uint8_t session_key[KEY_BYTES];
        derive_session_key(prefix, session_period, session_key);
        putchar(' ');
        for (int i = 0; i < KEY_BYTES; i++) printf("%02x", session_key[i]);
    }
    printf(" %" PRIu32 " %d %d\n", membership->frequency_hz, membership->frame_spreading_factor,
           membership->tolerance_ms);
}

static void handle_burst(void) {
    Burst burst;
    if (!find_next_burst(read_integer(), &burst)) {
        puts("-");
        return;
    }
    printf("%" PRId64 " %d %" PRIu32, burst.uplink_ms, burst.channel_number, burst.session_period);
    for (int i = 0; i < flash.membership.window_count; i++)
        printf(" %" PRId64 " %" PRIu32, burst.windows[i].time_ms, burst.windows[i].first_counter);
    putchar('\n');
}

static void handle_frame(void) {
    uint8_t payload[MAX_LINE_BYTES / 2];
    puts(receive_group_frame(payload, read_hex(payload, sizeof payload)) ? "taken" : "ignored");
}

static void handle_reboot(void) {
    reboot_collar();
    puts("ok");
}

static void handle_erase(void) {
    erase_flash();
    puts("ok");
}

static void run_command(char *line) {
    static const struct {
        const char *name;
        void (*handler)(void);
    } commands[] = {
        {"reset", handle_reset},       {"time", handle_time},     {"downlink", handle_downlink},
        {"fix", handle_fix},           {"report", handle_report}, {"fence", handle_fence},
        {"interval", handle_interval}, {"slot", handle_slot},     {"reboot", handle_reboot},
        {"erase", handle_erase},       {"error", handle_error},   {"power", handle_power},
        {"group", handle_group},       {"burst", handle_burst},   {"frame", handle_frame},
        {"provision", handle_provision}, {"stimulus", handle_stimulus}, {"motion", handle_motion},
    };
    const char *name = strtok(line, " \r\n");
    for (size_t i = 0; name && i < sizeof commands / sizeof *commands; i++)
        if (!strcmp(name, commands[i].name)) {
            commands[i].handler();
            return;
        }
    exit_with_error("unknown command", line);
}

int main(int argc, char **argv) {
    if (argc < 2 || argc > 3) exit_with_error("usage", USAGE);
    capabilities = parse_capabilities(argv[1]);
    if (argc == 3) selected_defect = parse_defect(argv[2]);
    char line[MAX_LINE_BYTES + 2];
    while (fgets(line, sizeof line, stdin)) {
        run_command(line);
        fflush(stdout);
    }
    return 0;
}
