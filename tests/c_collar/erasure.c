/* The erasure code of group messages: Lagrange interpolation in GF(2^8). */
#include "collar.h"

static uint8_t multiply_elements(uint8_t first, uint8_t second) {
    uint8_t product = 0, reduction = DEFECT(erasure_code_uses_polynomial_11d) ? 0x1d : 0x1b;
    for (; second; second >>= 1, first = first << 1 ^ (first & 0x80 ? reduction : 0))
        if (second & 1) product ^= first;
    return product;
}

static uint8_t invert_element(uint8_t element) {
    uint8_t inverse = 1;
    while (inverse && multiply_elements(element, inverse) != 1) inverse++;
    return inverse;
}

/* Compute the `fragment` of `index` from those of `transfer`, which is complete. */
void interpolate_fragment(const GroupTransfer *transfer, uint8_t index, uint8_t *fragment) {
    memset(fragment, 0, transfer->fragment_size);
    for (int i = 0; i < transfer->held_count; i++) {
        uint8_t numerator = 1, denominator = 1;
        for (int j = 0; j < transfer->held_count; j++) {
            if (j == i) continue;
            numerator = multiply_elements(numerator, index ^ transfer->indices[j]);
            denominator = multiply_elements(denominator, transfer->indices[i] ^ transfer->indices[j]);
        }
        uint8_t weight = multiply_elements(numerator, invert_element(denominator));
        for (int offset = 0; offset < transfer->fragment_size; offset++)
            fragment[offset] ^= multiply_elements(transfer->fragments[i][offset], weight);
    }
}
