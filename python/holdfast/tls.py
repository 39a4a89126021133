"""Certificates, for sessions inside TLS. docs/tls.md describes each argument."""
import ctypes
import os
from collections.abc import Callable
from typing import NamedTuple

from . import _declarations as declared, _native as native
from ._native import Handle

_Text = str | os.PathLike[str]


def _create(name: str, *texts: _Text) -> int:
    return native.create(name, *(native.c_text(os.fspath(each)) for each in texts))


class ClientCertificate(NamedTuple):
    """What a client has proved in its handshake. It is stored with the session."""

    subject: str  # As in RFC 4514, such as "CN=till-7,O=Example".
    fingerprint: str  # The SHA-256 of the certificate, as 64 lowercase hexadecimal digits.


def certificate_from(ask: Callable[..., int], *of: object) -> ClientCertificate | None:
    fingerprint = ctypes.create_string_buffer(declared.FINGERPRINT_SIZE)
    subject = ctypes.create_string_buffer(256)
    while (size := native.check(ask(*of, fingerprint, subject, len(subject)))) > len(subject):
        subject = ctypes.create_string_buffer(size)
    if not size:
        return None
    return ClientCertificate(subject.value.decode(errors="surrogateescape"),
                             fingerprint.value.decode())


class Tls(Handle):
    """Made by server() or client(), which read the files at once."""

    @staticmethod
    def server(certificate: _Text, private_key: _Text, *, authorities: _Text = "",
               policy: str = "") -> "Tls":
        """With `authorities`, every client needs a certificate that one of them has signed."""
        return Tls("tls", _create("tls_server", certificate, private_key, authorities, policy))

    @staticmethod
    def client(certificate: _Text = "", private_key: _Text = "", *, authorities: _Text = "",
               server_name: str = "", policy: str = "", assume_acceptance: bool = False) -> "Tls":
        """By default, a server needs a certificate for its IP address that the system trusts."""
        tls = Tls("tls", _create("tls_client", certificate, private_key, authorities, server_name,
                                 policy))
        if assume_acceptance:
            native.call("tls_assume_acceptance", tls.handle)
        return tls
