"""A handler's callbacks keep their rules inside TLS."""
from harness import expect_reset, wait_until


def test_on_drain_follows_a_room_that_only_the_records_have_used_up(site):
    site.start_testbed()
    for _ in range(10):
        peer = site.peer().shake_hands()
        peer.sendall(b"fill 65500\ntimer 0\n")  # The timer usually runs during the sync.
        assert len(peer.hear()) == 65_500
        assert peer.hear() == "tick"


def test_a_session_that_fails_along_with_its_handshake_gets_no_callback(site):
    site.start_testbed()
    peer = site.peer()
    peer._until_done(peer.tls.do_handshake)  # Its Finished is not sent yet.
    flight = peer.records(b"record early\n") + peer.records(b"spoiled")
    peer.tcp.sendall(flight[:-1] + bytes([flight[-1] ^ 1]))
    expect_reset(peer.tcp)
    site.peer().shake_hands().say("record later")
    assert wait_until(site.records) == ["later"]
