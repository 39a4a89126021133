"""Certificates and keys work in the forms in which editors, shells and authorities leave them."""
import gzip
import subprocess
import textwrap
from pathlib import Path

import pytest
from certificates import Authority
from harness import HOST, wait_until
from test_trust import is_served


def openssl(*arguments: str, given: str = "") -> bytes:
    return subprocess.run(["openssl", *arguments], input=given.encode(), check=True,
                          capture_output=True).stdout


def is_key(pem: str) -> bool:
    return "PRIVATE KEY" in pem


def der(pem: str) -> bytes:
    return openssl("pkey" if is_key(pem) else "x509", "-outform", "DER", given=pem)


def pkcs7(parts: list[str], form: str) -> bytes:
    if is_key(parts[0]):
        return openssl("pkcs8", "-topk8", "-nocrypt", "-outform", form, given=parts[0])
    return openssl("crl2pkcs7", "-nocrl", "-certfile", "/dev/stdin", "-outform", form,
                   given="".join(parts))


def with_text(pem: str) -> bytes:
    if is_key(pem):
        return openssl("ecparam", "-name", "prime256v1") + openssl("ec", "-text", given=pem)
    return "Zürich's certificate\n".encode() + openssl("x509", "-text", given=pem)


# Each makes a file from a list of texts in PEM.
FORMS = {
    "Notepad": lambda parts: b"".join(x.replace("\n", "\r\n").encode("utf-8-sig") for x in parts),
    "PowerShell": lambda parts: "".join(parts).replace("\n", "\r\n").encode("utf-16"),
    "no last line end": lambda parts: "".join(each.strip() for each in parts).encode(),
    "pasted": lambda parts: textwrap.indent("".join(parts), " \t").replace("\n", " \n\n").encode(),
    "root first": lambda parts: "".join(reversed(parts)).encode(),
    "with text": lambda parts: b"".join(map(with_text, parts)),
    "DER": lambda parts: b"".join(map(der, parts)),
    "PKCS #7": lambda parts: pkcs7(parts, "DER"),
    "PKCS #7 in PEM": lambda parts: pkcs7(parts, "PEM"),
    "PKCS #7 from Windows": lambda parts: pkcs7(parts, "PEM").replace(b" PKCS7", b" CERTIFICATE"),
}


@pytest.fixture
def parts(rig, site):
    """The client trusts only the root, so it needs the whole chain."""
    upper = Authority(rig.dir, "upper", site.authority)
    lower = Authority(rig.dir, "lower", upper)
    certificate, key = lower.issue(HOST)
    files = {"server_certificate": [certificate, lower.file, upper.file],
             "server_private_key": [key],
             "server_authorities": [Authority(rig.dir, "other").file, site.authority.file]}
    return {name: [Path(each).read_text() for each in paths] for name, paths in files.items()}


def start(site, **files):
    testbed = site.start_testbed(until="", **files)
    wait_until(lambda: "serving" in testbed.output() or not testbed.running(), "the verdict")
    return testbed


def assert_serves(site, form, **files):
    testbed = start(site, **files)
    assert testbed.running(), f"{form}: {testbed.output()}"
    assert site.peer(identity=site.authority.issue("till")).shake_hands().ask("count") == "1", form
    testbed.kill()


def test_each_form_of_each_file(rig, site, parts):
    for form, convert in FORMS.items():
        for name, texts in parts.items():
            (rig.dir / name).write_bytes(convert(texts))
        assert_serves(site, form, **{name: rig.dir / name for name in parts})


def test_one_file_may_have_the_key_and_the_chain(rig, site, parts):
    both, bundle = rig.dir / "both.pem", rig.dir / "both.p12"
    both.write_text("".join(parts["server_private_key"] + parts["server_certificate"]))
    bundle.write_bytes(openssl("pkcs12", "-export", "-in", str(both), "-passout", "pass:"))
    for file in both, bundle:
        assert_serves(site, file.name, server_certificate=file, server_private_key=file)


def test_a_key_that_cannot_be_used_stops_the_start_with_its_reason(rig, site):
    certificate, key = site.identity
    pem, secret = Path(key).read_text(), ("-passout", "pass:secret")
    for content, reason in (
            (openssl("pkey", "-aes128", *secret, given=pem), "it needs a password"),
            (openssl("ec", "-aes128", *secret, given=pem), "it needs a password"),
            (openssl("pkcs12", "-export", "-in", certificate, "-inkey", key, *secret),
             "it needs a password"),
            (pem[:100].encode(), "it has a damaged private key"),
            (der(pem)[:-1], "it has damaged DER"), (b"", "it has no private key")):
        (rig.dir / "bad.key").write_bytes(content)
        testbed = start(site, server_private_key=rig.dir / "bad.key")
        assert not testbed.running() and f"bad.key: {reason}" in testbed.output()


def test_a_bundle_from_an_old_openssl_needs_no_password(rig, site):
    (certificate, key), bundle = site.identity, rig.dir / "old.p12"
    bundle.write_bytes(openssl("pkcs12", "-export", "-legacy", "-in", certificate, "-inkey", key,
                               "-passout", "pass:"))
    assert_serves(site, "RC2", server_certificate=bundle, server_private_key=bundle)


def test_a_second_key_stops_the_start(rig, site):
    both = rig.dir / "both.pem"
    both.write_text("".join(Path(each).read_text()
                            for each in site.identity + site.authority.issue(HOST)))
    testbed = start(site, server_certificate=both, server_private_key=both)
    assert not testbed.running() and "several private keys" in testbed.output()


def tagged(tag: int, *parts: bytes) -> bytes:
    return bytes([tag, 0x82]) + sum(map(len, parts)).to_bytes(2, "big") + b"".join(parts)


def pkcs12_with(revocations: bytes) -> bytes:
    """RFC 7292. OpenSSL's command cannot write one."""
    def typed(oid: str, value: bytes) -> bytes:
        return tagged(0x30, tagged(6, bytes.fromhex("2a864886f70d01" + oid)), tagged(0xa0, value))

    def data(value: bytes) -> bytes:
        return typed("0701", tagged(4, tagged(0x30, value)))

    bag = typed("0c0a0104", typed("091701", tagged(4, revocations)))
    return tagged(0x30, b"\2\1\3", data(data(bag)))


def list_in_der(pem: bytes) -> bytes:
    return openssl("crl", "-outform", "DER", given=pem.decode())


# Each makes a file from an authority and its revocation list, which are in PEM.
LISTS = {
    "DER behind": lambda ca, crl: ca + list_in_der(crl),
    "DER behind no line end": lambda ca, crl: ca.strip() + list_in_der(crl) + b"\n",
    "DER ahead": lambda ca, crl: list_in_der(crl) + b"\n" + ca,
    "DER behind UTF-16": lambda ca, crl: f"# 上海\n{ca.decode()}".encode("utf-16") + list_in_der(crl),
    "behind DER": lambda ca, crl: der(ca.decode()) + crl,
    "behind Ctrl-Z": lambda ca, crl: ca + b"\x1a" + crl + b"\x1a",
    "behind a remark": lambda ca, crl: ca + b"# Lists follow." + crl,
    "CMS": lambda ca, crl: ca + openssl("crl2pkcs7", given=crl.decode()).replace(b"PKCS7", b"CMS"),
    "PKCS #12": lambda ca, crl: ca + pkcs12_with(list_in_der(crl)),
}
UNREADABLE_LISTS = {
    "no first line": lambda ca, crl: ca + crl.partition(b"\n")[2],
    "bare base64": lambda ca, crl: ca + b"\n".join(crl.splitlines()[1:-1]),
    "quoted": lambda ca, crl: ca + textwrap.indent(crl.decode(), "> ").encode(),
    "cut DER": lambda ca, crl: ca + list_in_der(crl)[:-1],
    "DER as UTF-16": lambda ca, crl: (ca + list_in_der(crl)).decode("latin-1").encode("utf-16"),
    "compressed": lambda ca, crl: ca + gzip.compress(crl),
}


@pytest.mark.parametrize("form", [*LISTS, *UNREADABLE_LISTS])
def test_a_revocation_list_applies_or_stops_the_start(rig, site, form):
    stolen, trusted = site.authority.issue("till"), rig.dir / "trusted"
    trusted.write_bytes((LISTS | UNREADABLE_LISTS)[form](site.authority.file.read_bytes(),
                                                         site.authority.revoke(stolen[0])))
    testbed = start(site, server_authorities=trusted)
    if form in LISTS:
        assert is_served(site, site.authority.issue("till")) and not is_served(site, stolen)
    else:
        assert not testbed.running() and "trusted: it has" in testbed.output()
