"""Mutual TLS between a coordinator and its workers, from nothing but their shared token.

Both sides derive the same key from the token, and trust only its certificate. The token is never sent.
"""

import datetime
import ssl
import tempfile

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.kdf.scrypt import Scrypt
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

MIN_TOKEN_LENGTH = 32  # Anyone who connects gets the public key, and can test guesses against it.


def create_tls_context(token: str, *, is_server: bool) -> ssl.SSLContext:
    if len(token) < MIN_TOKEN_LENGTH:
        raise ValueError(f"the token of the workers must have at least {MIN_TOKEN_LENGTH} characters")
    seed = Scrypt(salt=b"cuesta bench", length=32, n=2**14, r=8, p=1).derive(
        token.encode(errors="surrogateescape")
    )
    key = Ed25519PrivateKey.from_private_bytes(seed)
    name = x509.Name.from_rfc4514_string("O=cuesta bench")
    start, end = (datetime.datetime(year, 1, 1, tzinfo=datetime.UTC) for year in (2000, 9999))
    builder = x509.CertificateBuilder(name, name, key.public_key(), 1, start, end)
    certificate = builder.sign(key, None).public_bytes(Encoding.PEM)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if is_server else ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.verify_mode = ssl.CERT_REQUIRED
    context.load_verify_locations(cadata=certificate.decode())
    with tempfile.NamedTemporaryFile(
        buffering=0
    ) as file:  # The ssl module reads a private key only from a file.
        file.write(certificate + key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption()))
        context.load_cert_chain(file.name)
    return context
