"""The certificates by which members know each other: etcd's, and PostgreSQL's.

Their keys are made from the administrator's password. So every member makes the same ones, and there
is nothing to hand out or renew. etcd's own passwords would leave its peers' port open.
"""

import datetime
import hashlib
import ipaddress
import ssl

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat


def files(directory):
    """etcd's certificate and key."""
    return directory / "etcd.crt", directory / "etcd.key"


def install(directory, password, hosts):
    # Slow, since whoever connects sees the public key, and can try passwords against it.
    seed = hashlib.scrypt(password.encode(), salt=b"reprise farm etcd", n=1 << 17, r=8, p=1,
                          maxmem=256 << 20, dklen=32)
    names = x509.SubjectAlternativeName(map(host_name, sorted(set(hosts))))
    key = Ed25519PrivateKey.from_private_bytes(seed)
    write(*files(directory), key, draft("farm", "farm", key).add_extension(names, False).sign(key, None))

    # PostgreSQL cannot bind a login to an Ed25519 signature. An ECDSA one differs each time, so
    # what the members have in common is an authority's key.
    authority, key = (
        ec.derive_private_key(int.from_bytes(hashlib.sha256(seed + use).digest()[1:], "big"), ec.SECP256R1())
        for use in (b"authority", b"postgres"))
    root = draft("farm authority", "farm authority", authority)
    root = root.add_extension(x509.BasicConstraints(True, 0), True).sign(authority, SHA256())
    (directory / "authority.crt").write_bytes(root.public_bytes(Encoding.PEM))
    server = draft("farm authority", "farm", key).add_extension(names, False).sign(authority, SHA256())
    write(directory / "postgres.crt", directory / "postgres.key", key, server)


def draft(issuer, subject, key):
    issuer, subject = (x509.Name.from_rfc4514_string(f"CN={name}") for name in (issuer, subject))
    return (x509.CertificateBuilder(issuer, subject, key.public_key(), serial_number=1 + (issuer != subject))
            .not_valid_before(datetime.datetime(2000, 1, 1))
            .not_valid_after(datetime.datetime(9999, 1, 1)))


def write(public, private, key, certificate):
    public.write_bytes(certificate.public_bytes(Encoding.PEM))
    private.write_bytes(key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption()))


def postgres_server(directory):
    return {"ssl": "on", "ssl_cert_file": str(directory / "postgres.crt"),
            "ssl_key_file": str(directory / "postgres.key")}


def postgres_client(directory):
    """Without these, whoever listens on a member's port could ask for the password in the clear."""
    return {"sslmode": "verify-ca", "sslrootcert": str(directory / "authority.crt")}


def host_name(host):
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)


def context(directory):
    """For a client that shows the certificate in this directory, and trusts no other."""
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    public, private = files(directory)
    tls.load_verify_locations(public)
    tls.load_cert_chain(public, private)
    return tls
