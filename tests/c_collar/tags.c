/* AES-128-CMAC tags, with no dependency but libc. Not constant-time: a real collar uses its secure element. */
#include "collar.h"

enum { BLOCK_BYTES = 16, HEADER_BYTES = 17 };

static uint8_t sbox[256];

static uint8_t multiply_by_x(uint8_t value) { return value << 1 ^ (value & 0x80 ? 0x1b : 0); }

static void build_sbox(void) {
    uint8_t powers[255] = {1}; /* Powers of the generator 3 in GF(2^8). */
    for (int i = 1; i < 255; i++) powers[i] = powers[i - 1] ^ multiply_by_x(powers[i - 1]);
    for (int i = 0; i < 255; i++) {
        unsigned inverse = powers[(255 - i) % 255];
        unsigned product = inverse ^ inverse << 1 ^ inverse << 2 ^ inverse << 3 ^ inverse << 4;
        sbox[powers[i]] = product ^ product >> 8 ^ 0x63;
    }
    sbox[0] = 0x63;
}

static void encrypt_block(const uint8_t *cipher_key, uint8_t *block) {
    if (!sbox[0]) build_sbox();
    uint8_t key[BLOCK_BYTES], shifted[BLOCK_BYTES], round_constant = 1;
    memcpy(key, cipher_key, BLOCK_BYTES);
    for (int i = 0; i < BLOCK_BYTES; i++) block[i] ^= key[i];
    for (int round = 1; round <= 10; round++) {
        for (int i = 0; i < 4; i++) key[i] ^= sbox[key[12 + (i + 1) % 4]];
        key[0] ^= round_constant;
        round_constant = multiply_by_x(round_constant);
        for (int i = 4; i < BLOCK_BYTES; i++) key[i] ^= key[i - 4];
        for (int i = 0; i < BLOCK_BYTES; i++) shifted[i] = sbox[block[i * 5 % BLOCK_BYTES]];
        for (int i = 0; i < BLOCK_BYTES; i++) {
            const uint8_t *column = shifted + i / 4 * 4;
            uint8_t sum = column[0] ^ column[1] ^ column[2] ^ column[3];
            block[i] = shifted[i] ^ key[i];
            if (round < 10) block[i] ^= sum ^ multiply_by_x(shifted[i] ^ column[(i + 1) % 4]);
        }
    }
}

static void double_subkey(uint8_t *subkey) {
    uint8_t reduction = subkey[0] & 0x80 ? 0x87 : 0;
    for (int i = 0; i < BLOCK_BYTES; i++)
        subkey[i] = subkey[i] << 1 ^ (i + 1 < BLOCK_BYTES ? subkey[i + 1] >> 7 : reduction);
}

void compute_cmac(const uint8_t *key, const uint8_t *message, int size, uint8_t *cmac) {
    uint8_t subkey[BLOCK_BYTES] = {0};
    memset(cmac, 0, BLOCK_BYTES);
    for (int i = 0; i < size; i++) {
        if (i && i % BLOCK_BYTES == 0) encrypt_block(key, cmac);
        cmac[i % BLOCK_BYTES] ^= message[i];
    }
    encrypt_block(key, subkey);
    double_subkey(subkey);
    int remainder = size % BLOCK_BYTES;
    if (remainder) cmac[remainder] ^= 0x80;
    if (remainder || DEFECT(cmac_uses_wrong_subkey_for_full_block)) double_subkey(subkey);
    for (int i = 0; i < BLOCK_BYTES; i++) cmac[i] ^= subkey[i];
    encrypt_block(key, cmac);
}

void compute_full_tag(int domain, uint32_t version, uint32_t argument, const uint8_t *data, int size, uint8_t *cmac) {
    uint8_t message[HEADER_BYTES + 4 * MAX_BODY_MOVES]; /* The checksum of a move list has the longest data. */
    message[0] = domain;
    memcpy(message + 1, secure_element.dev_eui, sizeof secure_element.dev_eui);
    store_uint32(message + 9, version);
    store_uint32(message + 13, argument);
    if (size) memcpy(message + HEADER_BYTES, data, size);
    compute_cmac(secure_element.key, message, HEADER_BYTES + size, cmac);
}

uint32_t compute_tag(int domain, uint32_t version, uint32_t argument, const uint8_t *data, int size) {
    uint8_t cmac[BLOCK_BYTES];
    compute_full_tag(domain, version, argument, data, size, cmac);
    return load_uint32(cmac);
}

/* Write the bytes that the handover of `move` adds to the data of its tags, and return their count. */
static int encode_handover(const Move *move, bool is_receipt, uint8_t *bytes) {
    if (!move->has_handover || (DEFECT(receipt_omits_handover) && is_receipt)) return 0;
    if (!move->reference_count) {
        bytes[0] = 0;
        store_uint32(bytes + 1, move->handover);
        return 5;
    }
    int size = 0;
    bytes[size++] = move->is_correction && !(DEFECT(receipt_omits_correction_flag) && is_receipt) ? 2 : 1;
    for (int i = 0; i < (DEFECT(receipt_covers_only_first_reference) && is_receipt ? 1 : move->reference_count); i++) {
        bytes[size++] = move->references[i] >> 8;
        bytes[size++] = move->references[i];
    }
    return size;
}

/* Write the data of the tag of `move` in `domain`, and return its size. */
int encode_move_data(int domain, const Move *move, uint8_t *data) {
    int size = encode_canonical(&move->fence, data);
    return size + encode_handover(move, domain != DOMAIN_MOVE, data + size);
}

uint32_t compute_move_tag(int domain, const Move *move) {
    uint8_t data[MAX_MOVE_DATA_BYTES];
    return compute_tag(domain, move->version, move->time, data, encode_move_data(domain, move, data));
}

/* Return the receipt of `move` as a report has it, which is masked in protocol 3. */
uint32_t compute_receipt(int domain, const Move *move) {
    uint32_t receipt = compute_move_tag(DEFECT(stored_receipt_uses_active_domain) ? DOMAIN_ACTIVE : domain, move);
    if (!capabilities.is_protocol_3 || DEFECT(receipt_is_not_masked)) return receipt;
    bool is_stored = domain == DOMAIN_STORED && !DEFECT(stored_receipt_uses_active_mask);
    uint32_t version = is_stored && DEFECT(earlier_receipt_uses_newest_mask) ? get_stored_version() : move->version;
    return receipt ^ compute_tag(DOMAIN_RECEIPT_MASK, version, is_stored, NULL, 0);
}
