"""A NAT that has forgotten an idle flow answers any segment of ours with a RST."""


def test_an_idle_peer_is_sent_nothing_when_the_table_is_lost(rig, tun, stage):
    peer, session = stage.script(tun)
    rig.drop_state()
    rig.wait_status(live=1)
    session.write(b"hello")
    peer.expect(length=5)
    first = next(each for each in peer.trace().to_peer if "S" not in each.flags)
    assert first.length == 5
