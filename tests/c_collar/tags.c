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

static void encrypt_block(uint8_t *block) {
    if (!sbox[0]) build_sbox();
    uint8_t key[BLOCK_BYTES], shifted[BLOCK_BYTES], round_constant = 1;
    memcpy(key, secure_element.key, BLOCK_BYTES);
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

uint32_t compute_tag(int domain, uint32_t version, uint32_t argument, const uint8_t *data, int size) {
    uint8_t header[HEADER_BYTES] = {domain}, state[BLOCK_BYTES] = {0}, subkey[BLOCK_BYTES] = {0};
    memcpy(header + 1, secure_element.dev_eui, 8);
    store_uint32(header + 9, version);
    store_uint32(header + 13, argument);
    int total_size = HEADER_BYTES + size;
    for (int i = 0; i < total_size; i++) {
        if (i && i % BLOCK_BYTES == 0) encrypt_block(state);
        state[i % BLOCK_BYTES] ^= i < HEADER_BYTES ? header[i] : data[i - HEADER_BYTES];
    }
    encrypt_block(subkey);
    double_subkey(subkey);
    int remainder = total_size % BLOCK_BYTES;
    if (remainder) state[remainder] ^= 0x80;
    if (remainder || DEFECT(cmac_uses_wrong_subkey_for_full_block)) double_subkey(subkey);
    for (int i = 0; i < BLOCK_BYTES; i++) state[i] ^= subkey[i];
    encrypt_block(state);
    return load_uint32(state);
}

uint32_t compute_move_tag(int domain, const Move *move) {
    uint8_t data[MAX_CANONICAL_BYTES + 5];
    int size = encode_canonical(&move->fence, data);
    if (move->has_handover && !(DEFECT(receipt_omits_handover) && domain != DOMAIN_MOVE)) {
        data[size] = 0;
        store_uint32(data + size + 1, move->handover);
        size += 5;
    }
    if (DEFECT(stored_receipt_uses_active_domain) && domain == DOMAIN_STORED) domain = DOMAIN_ACTIVE;
    return compute_tag(domain, move->version, move->time, data, size);
}
