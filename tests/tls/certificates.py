"""A certificate authority for one test."""
import datetime
import ipaddress

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec, rsa

PEM = serialization.Encoding.PEM
DAY = datetime.timedelta(days=1)


def _name(text, unit=None):
    units = [x509.NameAttribute(x509.NameOID.ORGANIZATIONAL_UNIT_NAME, unit)] if unit else []
    return x509.Name([*units, x509.NameAttribute(x509.NameOID.COMMON_NAME, text)])


def _alternative(text):
    if isinstance(text, x509.GeneralName):
        return text
    try:
        return x509.IPAddress(ipaddress.ip_address(text))
    except ValueError:
        return x509.DNSName(text)


def fingerprint_of(file: str) -> str:
    with open(file, "rb") as pem:
        return x509.load_pem_x509_certificate(pem.read()).fingerprint(hashes.SHA256()).hex()


class Authority:
    def __init__(self, folder, name="authority", above=None, levels=None):
        self._folder, self._name = folder, name
        self._key = ec.generate_private_key(ec.SECP256R1())
        self._issued = 0
        self.file = folder / f"{name}.pem"
        self.file.write_bytes(
            (above or self)._sign(_name(name), self._key, x509.BasicConstraints(True, levels), DAY))

    def _sign(self, subject, key, extension, lifetime, purpose=None):
        now = datetime.datetime.now(datetime.timezone.utc)
        builder = x509.CertificateBuilder(_name(self._name), subject, key.public_key(),
                                          x509.random_serial_number())
        if purpose:
            builder = builder.add_extension(x509.ExtendedKeyUsage([purpose]), critical=False)
        return (builder.not_valid_before(now - 2 * DAY).not_valid_after(now + lifetime)
                .add_extension(extension, critical=False).sign(self._key, hashes.SHA256())
                .public_bytes(PEM))

    def revoke(self, file):
        """A list that revokes that certificate."""
        now = datetime.datetime.now(datetime.timezone.utc)
        with open(file, "rb") as pem:
            serial = x509.load_pem_x509_certificate(pem.read()).serial_number
        entry = x509.RevokedCertificateBuilder(serial, now - DAY).build()
        return (x509.CertificateRevocationListBuilder(_name(self._name), now - DAY, now + DAY)
                .add_revoked_certificate(entry).sign(self._key, hashes.SHA256()).public_bytes(PEM))

    def issue(self, *names, kind="ec", lifetime=DAY, purpose=None, subject="subject", unit=None):
        """The files of a certificate for those DNS names or IP addresses, and of its key."""
        key = (ec.generate_private_key(ec.SECP256R1()) if kind == "ec"
               else rsa.generate_private_key(65537, 2048))
        self._issued += 1
        files = [self._folder / f"{self._name}-{self._issued}.{end}" for end in ("pem", "key")]
        extension = (x509.SubjectAlternativeName(list(map(_alternative, names))) if names
                     else x509.BasicConstraints(False, None))
        files[0].write_bytes(self._sign(_name(subject, unit), key, extension, lifetime, purpose))
        files[1].write_bytes(key.private_bytes(PEM, serialization.PrivateFormat.PKCS8,
                                               serialization.NoEncryption()))
        return tuple(map(str, files))
