"""The generated secrets of a cluster."""

import datetime
import ipaddress
import secrets
import ssl
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Self

import msgspec
from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

from cuesta.deploy.encryption import derive_recovery_key
from cuesta.deploy.errors import ClusterError
from cuesta.deploy.files import load_state

SECRET_BYTES = 32
SECRETS_FILE = "secrets.json"
CERTIFICATE_VALIDITY = datetime.timedelta(days=3650)
CLOCK_SKEW_MARGIN = datetime.timedelta(days=1)
AUTHORITY_FILE, CERTIFICATE_FILE, PRIVATE_KEY_FILE = TLS_FILES = "authority.crt", "member.crt", "member.key"
PUBLIC_TLS_FILES = "public.crt", "public.key"
NODE_SERVER_NAME = "cuesta-node"  # nginx verifies a certificate against a name, never an IP address.
BACKEND_VARIABLES = {
    f"CUESTA_{name.upper()}": name
    for name in ("admin_token", "webhook_token", "node_token", "fleet_key", "signing_key")
}


class AlternateToken(msgspec.Struct, frozen=True):
    """A second token that nodes accept during a rotation: first the new one, then the previous one."""

    token: str
    is_new: bool


class Secrets(msgspec.Struct, frozen=True, omit_defaults=True):
    """Tokens, keys and passwords; each is generated as 32 random bytes in hexadecimal."""

    admin_token: str
    webhook_token: str
    node_token: str
    fleet_key: str
    signing_key: str
    database_password: str
    superuser_password: str
    replication_password: str
    alternate_tokens: dict[str, AlternateToken] = {}

    @classmethod
    def generate(cls) -> Self:
        names = [field.name for field in msgspec.structs.fields(cls) if field.required]
        return msgspec.convert({name: secrets.token_hex(SECRET_BYTES) for name in names}, cls)

    @property
    def recovery_key(self) -> str:
        return str(derive_recovery_key(bytes.fromhex(self.fleet_key)))

    def to_environment(self) -> dict[str, str]:
        """Return the variables of `cuesta serve`."""
        alternates = {
            f"CUESTA_{name.upper()}_ALTERNATE": entry.token for name, entry in self.alternate_tokens.items()
        }
        return {variable: getattr(self, name) for variable, name in BACKEND_VARIABLES.items()} | alternates

    def apply_overrides(self, environment: Mapping[str, str]) -> Self:
        """Return a copy with the values that `environment` sets for `cuesta serve`."""
        variables = BACKEND_VARIABLES.keys() & environment.keys()
        overrides = {BACKEND_VARIABLES[variable]: environment[variable] for variable in variables}
        return msgspec.structs.replace(self, **overrides)


class TlsIdentity(msgspec.Struct, frozen=True):
    """A PEM certificate that the three hosts share: one for the store, and another for the backend nodes.

    The authority's private key is discarded after signing it, so no other certificate is ever trusted.
    """

    authority: str
    certificate: str
    private_key: str

    @classmethod
    def generate(cls, ip_addresses: Iterable[str]) -> Self:
        authority_key, member_key = (ec.generate_private_key(ec.SECP256R1()) for _ in range(2))
        issuer = x509.Name.from_rfc4514_string("O=cuesta cluster authority")
        now = datetime.datetime.now(datetime.UTC)

        def sign(subject: x509.Name, key: ec.EllipticCurvePrivateKey, extension: x509.ExtensionType) -> str:
            builder = x509.CertificateBuilder(
                issuer_name=issuer,
                subject_name=subject,
                public_key=key.public_key(),
                serial_number=x509.random_serial_number(),
                not_valid_before=now - CLOCK_SKEW_MARGIN,
                not_valid_after=now + CERTIFICATE_VALIDITY,
            ).add_extension(x509.BasicConstraints(ca=key is authority_key, path_length=None), critical=True)
            for value in (
                extension,
                x509.SubjectKeyIdentifier.from_public_key(key.public_key()),
                x509.AuthorityKeyIdentifier.from_issuer_public_key(authority_key.public_key()),
            ):
                builder = builder.add_extension(value, critical=False)
            return builder.sign(authority_key, hashes.SHA256()).public_bytes(Encoding.PEM).decode()

        certificate_signing = x509.KeyUsage(
            digital_signature=False,
            content_commitment=False,
            key_encipherment=False,
            data_encipherment=False,
            key_agreement=False,
            key_cert_sign=True,
            crl_sign=False,
            encipher_only=False,
            decipher_only=False,
        )
        addresses = [x509.IPAddress(ipaddress.ip_address(address)) for address in ip_addresses]
        host_names = [NODE_SERVER_NAME]
        if any(address.value.is_loopback for address in addresses):
            host_names.append("localhost")  # Patroni connects to a loopback address by this name.
        names = x509.SubjectAlternativeName([*addresses, *map(x509.DNSName, host_names)])
        return cls(
            authority=sign(issuer, authority_key, certificate_signing),
            certificate=sign(x509.Name.from_rfc4514_string("O=cuesta cluster member"), member_key, names),
            private_key=member_key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption()).decode(),
        )

    @classmethod
    def from_directory(cls, directory: Path) -> Self:
        return cls(*((directory / name).read_text() for name in TLS_FILES))

    def to_files(self) -> dict[str, str]:
        return dict(zip(TLS_FILES, msgspec.structs.astuple(self), strict=True))


def validate_key_pair(certificate_path: Path, key_path: Path) -> None:
    """Raise ClusterError unless OpenSSL, and therefore nginx, can load the two files."""
    try:
        ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER).load_cert_chain(certificate_path, key_path, password="")
    except ssl.SSLError as error:
        raise ClusterError(
            f"{key_path} is not the unencrypted PEM key of the first certificate in {certificate_path} "
            f"({error.reason or 'invalid PEM'})"
        ) from None


def load_credentials(directory: Path, ip_addresses: Iterable[str]) -> tuple[Secrets, TlsIdentity]:
    """Read the credentials in `directory`, which are generated on first use."""
    return (
        load_state(directory / SECRETS_FILE, Secrets, Secrets.generate),
        load_state(directory / "tls.json", TlsIdentity, lambda: TlsIdentity.generate(ip_addresses)),
    )
