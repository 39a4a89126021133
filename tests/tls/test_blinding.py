"""What an attacker could learn from the moment of a reset."""
import select
import time

from harness import HOST, expect_reset

POLICY = "legacy"
CBC, RSA = "ECDHE-RSA-AES128-SHA256", "AES128-GCM-SHA256"


def spoil_a_record(peer):
    peer.tcp.sendall(peer.records(b"payment")[:-16] + bytes(16))


def spoil_the_key_exchange(peer):
    peer.hello()
    peer.flush = lambda: None
    while not peer._out.pending:
        peer._in.write(peer.tcp.recv(1 << 16))
        peer.hello()
    flight = peer._out.read()
    peer.tcp.sendall(flight[:100] + bytes(16) + flight[116:])


def test_the_reset_is_delayed_with_cbc_and_with_rsa_key_exchange(site):
    site.identity = site.authority.issue(HOST, kind="rsa")
    site.start_gateway("--tls-policy", POLICY)
    bystander = site.terminal("1.2")
    cbc, rsa = site.peer("1.2", ciphers=CBC).shake_hands(), site.peer("1.2", ciphers=RSA)
    start = time.monotonic()
    spoil_a_record(cbc)
    spoil_the_key_exchange(rsa)
    bystander.exchange()
    select.select([cbc.tcp, rsa.tcp], [], [], 9)
    assert time.monotonic() - start >= 9
    for peer in cbc, rsa:
        assert peer.unacknowledged()
        peer.tcp.settimeout(45)
        expect_reset(peer.tcp)


def test_a_restart_during_that_delay_resets_the_session(site):
    site.identity = site.authority.issue(HOST, kind="rsa")
    gateway = site.start_gateway("--tls-policy", POLICY)
    bystander, peer = site.terminal("1.2"), site.terminal("1.2", ciphers=CBC).socket
    spoil_a_record(peer)
    bystander.exchange()
    gateway.kill()
    site.start_gateway("--tls-policy", POLICY)
    peer.tcp.settimeout(45)
    expect_reset(peer.tcp)
    bystander.exchange()
