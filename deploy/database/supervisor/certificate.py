"""The certificate that etcd demands of its clients and peers, and shows to them.

Its key is made from the administrator's password. So every member makes the very same one, and there
is nothing to hand out or renew. etcd's own passwords would leave its peers' port open.
"""

import datetime
import hashlib
import ipaddress
import ssl

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat


def files(directory):
    """The certificate's and the key's."""
    return directory / "etcd.crt", directory / "etcd.key"


def install(directory, password, hosts):
    # Slow, since whoever connects sees the public key, and can try passwords against it.
    seed = hashlib.scrypt(password.encode(), salt=b"reprise farm etcd", n=1 << 17, r=8, p=1,
                          maxmem=256 << 20, dklen=32)
    key = Ed25519PrivateKey.from_private_bytes(seed)
    name = x509.Name.from_rfc4514_string("CN=farm")
    certificate = (
        x509.CertificateBuilder(name, name, key.public_key(), serial_number=1)
        .not_valid_before(datetime.datetime(2000, 1, 1))
        .not_valid_after(datetime.datetime(9999, 1, 1))
        .add_extension(x509.SubjectAlternativeName(map(host_name, sorted(set(hosts)))), False)
        .sign(key, None))
    public, private = files(directory)
    public.write_bytes(certificate.public_bytes(Encoding.PEM))
    private.write_bytes(key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption()))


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
