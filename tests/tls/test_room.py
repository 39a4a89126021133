"""The bytes that TLS adds count against room(), so they are followed by on_drain too."""


def test_on_drain_follows_a_room_that_only_the_records_have_used_up(site):
    site.start_testbed()
    for _ in range(10):
        peer = site.peer().shake_hands()
        peer.sendall(b"fill 65500\ntimer 0\n")  # The timer usually runs during the sync.
        assert len(peer.hear()) == 65_500
        assert peer.hear() == "tick"
