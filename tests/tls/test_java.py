"""Java's options turn TLS on."""
import ssl
import sys
from pathlib import Path

import pytest
from certificates import fingerprint_of
from harness import HOST, PORT, TERMINAL
from harness.network import endpoint
from peers import Peer, context_for

sys.path.append(str(Path(__file__).parents[1] / "java"))
from jvm import assert_no_complaints, java, wait_for  # noqa: E402


def test_both_sides_of_a_relay_survive_a_crash(rig, site):
    def start():
        return java(rig, "InsideTls", endpoint(HOST), site.UPSTREAM, rig.dir, site.authority.file,
                    *site.identity)

    listener = rig.net.terminal.open_socket()
    listener.bind((TERMINAL, 9000))
    listener.listen()
    listener.settimeout(60)
    context = context_for(ssl.PROTOCOL_TLS_SERVER, "1.3")
    context.load_cert_chain(*site.authority.issue("issuer.test"))
    context.load_verify_locations(site.authority.file)
    context.verify_mode = ssl.CERT_REQUIRED
    relay = start()
    link = rig.cleanup.enter_context(listener.accept()[0])
    link.settimeout(60)
    issuer = Peer(link, context).shake_hands()
    with pytest.raises(OSError):
        site.peer().shake_hands().hear()
    terminal = site.peer(identity=site.authority.issue("terminal"), timeout=60).shake_hands()
    assert (issuer.hear(), terminal.hear()) == ("", "")
    terminal.sendall(b"debit\ncre")
    assert issuer.hear() == "debit"
    relay.kill()
    terminal.sendall(b"dit\n")
    issuer.sendall(b"approved\n")
    start()
    assert (issuer.hear(), terminal.hear()) == ("credit", "approved")
    assert_no_complaints(rig)


def test_a_netty_channel_knows_its_clients_certificate_also_after_a_crash(rig, site):
    def start(*authority):
        return wait_for(java(rig, str(Path(__file__).with_name("Identities.java")), HOST, PORT,
                             rig.dir, *site.identity, *authority), "bound")

    identity = site.authority.issue(subject="Zürich \U0001f4b3")
    expected = f"CN=Zürich \U0001f4b3 {fingerprint_of(identity[0])}"
    server = start(site.authority.file)
    peer = site.peer(identity=identity, timeout=60).shake_hands()
    assert peer.ask("") == expected
    server.kill()
    start()
    assert peer.ask("") == expected
    assert site.peer(timeout=60).shake_hands().ask("") == "none"
    assert_no_complaints(rig)
