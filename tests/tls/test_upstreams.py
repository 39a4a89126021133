"""Outbound sessions inside TLS."""
import socket
import ssl

import pytest
from certificates import DAY, Authority
from cryptography import x509
from harness import TERMINAL, expect_reset, wait_until
from peers import Peer, context_for


@pytest.fixture
def listener(rig):
    listener = rig.net.terminal.open_socket(socket.AF_INET)
    listener.bind((TERMINAL, 9000))
    listener.listen()
    listener.settimeout(20)
    return listener


def accept(listener, identity, version="1.3", clients=None):
    context = context_for(ssl.PROTOCOL_TLS_SERVER, version)
    context.load_cert_chain(*identity)
    if clients:
        context.load_verify_locations(clients.file)
        context.verify_mode = ssl.CERT_REQUIRED
    tcp = listener.accept()[0]
    tcp.settimeout(20)
    return Peer(tcp, context)


def test_a_forwarded_request_and_its_answer_survive_crashes(site, listener, version):
    certificate, key = site.authority.issue("switch.example")
    settings = {"client_authorities": site.authority.file, "client_certificate": certificate,
                "client_private_key": key}
    testbed = site.start_testbed(site.UPSTREAM, **settings)
    terminal = site.peer().shake_hands()
    terminal.say("forward 0")  # It waits for the upstream's handshake.
    issuer = accept(listener, site.authority.issue(TERMINAL), version, site.authority).shake_hands()
    assert issuer.tls.getpeercert()["subjectAltName"] == (("DNS", "switch.example"),)
    for number in range(3):
        request = issuer.hear()
        testbed.kill()
        issuer.say(request)
        terminal.say(f"forward {number + 1}")
        testbed = site.start_testbed(site.UPSTREAM, **settings)
        assert terminal.hear() == str(number)
    assert site.records() == []


def test_a_crash_in_the_handshake_leads_to_a_new_connection(site, listener):
    identity, trust = site.authority.issue(TERMINAL), {"client_authorities": site.authority.file}
    testbed = site.start_testbed(site.UPSTREAM, **trust)
    first = accept(listener, identity)
    first.tcp.recv(1)
    testbed.kill()
    site.start_testbed(site.UPSTREAM, **trust)
    expect_reset(first.tcp)
    assert accept(listener, identity).shake_hands().ask("count") == "1"
    assert site.records() == []


@pytest.mark.parametrize("name,right,wrong", [
    ("", TERMINAL, ["198.18.0.3", "issuer.example", x509.DNSName(TERMINAL),
                    x509.UniformResourceIdentifier(TERMINAL)]),
    ("a.issuer.example", "*.issuer.example", [TERMINAL, "b.issuer.example",
                                              x509.UniformResourceIdentifier("a.issuer.example")])])
def test_the_certificate_is_verified(rig, site, listener, name, right, wrong):
    refused = [*map(site.authority.issue, wrong), site.authority.issue(right, lifetime=-DAY),
               Authority(rig.dir, "stranger").issue(right),
               site.authority.issue(right, purpose=x509.ExtendedKeyUsageOID.CLIENT_AUTH),
               site.authority.issue(subject=TERMINAL), site.authority.issue(right)]
    trusted = rig.dir / "trusted.pem"
    trusted.write_bytes(site.authority.file.read_bytes() + site.authority.revoke(refused[-1][0]))
    site.start_testbed(site.UPSTREAM, client_authorities=trusted, client_server_name=name)
    for identity in refused:
        with pytest.raises(ConnectionResetError):
            accept(listener, identity).shake_hands()
    assert accept(listener, site.authority.issue(right)).shake_hands().ask("count") == "1"


def test_a_common_name_alone_is_not_the_servers_name(site, listener):
    testbed = site.start_testbed(site.UPSTREAM, client_authorities=site.authority.file,
                                 client_server_name="issuer.example")
    with pytest.raises(ConnectionResetError):
        accept(listener, site.authority.issue(subject="issuer.example")).shake_hands().ask("count")
    testbed.wait_for("give the server's name as CN=issuer.example")


def test_a_common_name_counts_if_the_client_asks_for_it(site, listener):
    site.start_testbed(site.UPSTREAM, client_authorities=site.authority.file,
                       client_server_name="CN=issuer.example")
    issue = site.authority.issue
    for wrong in issue(subject="other.example"), issue("other.example", subject="issuer.example"):
        with pytest.raises(ConnectionResetError):
            accept(listener, wrong).shake_hands()
    assert accept(listener, issue(subject="issuer.example")).shake_hands().ask("count") == "1"


def test_by_default_only_the_systems_authorities_are_trusted(site, listener):
    identity = site.authority.issue(TERMINAL)
    testbed = site.start_testbed(site.UPSTREAM)
    with pytest.raises(ConnectionResetError):
        accept(listener, identity).shake_hands()
    testbed.wait_for("certificate is refused: unable to get local issuer certificate")
    testbed.kill()
    site.start_testbed(site.UPSTREAM, ssl_cert_file=site.authority.file)

    def served():
        try:
            return accept(listener, identity).shake_hands().ask("count") == "1"
        except ConnectionError:
            return False  # The first testbed had connected again.

    assert served() or served()


def test_a_wildcard_stands_only_for_a_whole_label(site, listener):
    site.start_testbed(site.UPSTREAM, client_authorities=site.authority.file,
                       client_server_name="issuer.bank.example")
    for wrong in "i*.bank.example", "*r.bank.example":
        with pytest.raises(ConnectionResetError):
            accept(listener, site.authority.issue(wrong)).shake_hands()
    right = site.authority.issue("*.bank.example")
    assert accept(listener, right).shake_hands().ask("count") == "1"


def test_a_name_that_begins_with_a_dot_stops_the_start(site):
    testbed = site.start_testbed(site.UPSTREAM, until="", client_server_name=".bank.example")
    wait_until(lambda: "serving" in testbed.output() or not testbed.running(), "the verdict")
    assert "begins with a dot" in testbed.output()


def test_a_common_name_may_be_an_address(site, listener):
    site.start_testbed(site.UPSTREAM, client_authorities=site.authority.file,
                       client_server_name=f"CN={TERMINAL}")
    issue = site.authority.issue
    for wrong in (issue(subject="198.18.0.3"), issue("198.18.0.3", subject=TERMINAL),
                  issue(subject=TERMINAL, lifetime=-DAY)):
        with pytest.raises(ConnectionResetError):
            accept(listener, wrong).shake_hands()
    assert accept(listener, issue(subject=TERMINAL)).shake_hands().ask("count") == "1"


def test_an_upstream_gets_tls_whatever_address_the_kernel_connects_to(rig, site):
    with rig.net.host.open_socket(socket.AF_INET) as local:
        local.bind(("127.0.0.1", 0))
        local.listen()
        local.settimeout(20)
        site.start_testbed(f"0.0.0.0:{local.getsockname()[1]}", flaw="plain",
                           client_authorities=site.authority.file)
        assert accept(local, site.authority.issue("127.0.0.1")).shake_hands().ask("count") == "1"


@pytest.mark.parametrize("policy,complaint", [("cbc", "without RFC 5746"),
                                              ("legacy", "unexpected message")])
def test_only_legacy_goes_on_with_a_server_that_lacks_rfc_5746(site, listener, policy, complaint):
    testbed = site.start_testbed(site.UPSTREAM, client_policy=policy, openssl_conf=site.lax_host())
    hello, done_too_soon = b"\2\0\0\x26\3\3" + bytes(33) + b"\xc0\x2f\0", b"\x0e\0\0\0"
    with listener.accept()[0] as tcp:
        tcp.sendall(b"\x16\3\3\0\x2e" + hello + done_too_soon)
        testbed.wait_for("TLS failed")
    assert complaint in testbed.output()
