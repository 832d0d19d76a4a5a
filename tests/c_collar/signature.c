/* Ed25519 verification with OpenSSL's libcrypto. */
#include <openssl/evp.h>

#include "collar.h"

bool verify_signature(const uint8_t *signature, const uint8_t *data, int size) {
    if (!secure_element.has_public_key) return DEFECT(skips_signature_without_public_key);
    EVP_PKEY *key = EVP_PKEY_new_raw_public_key(EVP_PKEY_ED25519, NULL, secure_element.public_key, PUBLIC_KEY_BYTES);
    EVP_MD_CTX *context = EVP_MD_CTX_new();
    if (!key || !context || EVP_DigestVerifyInit(context, NULL, NULL, NULL, key) != 1) abort();
    bool is_valid = EVP_DigestVerify(context, signature, SIGNATURE_BYTES, data, size) == 1;
    EVP_MD_CTX_free(context);
    EVP_PKEY_free(key);
    return is_valid;
}
