"""A NAT that has forgotten an idle flow answers any segment of ours with a RST."""
import time

import pytest

from harness import Stage, wait_until

HOLD_S = 5


def test_an_idle_peer_is_sent_nothing_when_the_table_is_lost(rig, tun, stage):
    peer, session = stage.script(tun)
    rig.drop_state()
    rig.wait_status(live=1)
    session.write(b"hello")
    peer.expect(length=5)
    first = next(each for each in peer.trace().to_peer if "S" not in each.flags)
    assert first.length == 5


@pytest.mark.parametrize("reply", [10, 1000], ids=["short", "long"])
def test_a_second_table_loss_leaves_alone_only_a_peer_that_is_not_behind_our_seq(rig, tun, reply):
    """After a table loss, input takes our SEQ past the output. Until more output has passed it, a
    NAT remembers the flow only for as long as we repeat our ACK."""
    stage = Stage(rig, hold_seconds=HOLD_S)
    peer, session = stage.script(tun)
    rig.drop_state()
    rig.wait_status(live=1)
    peer.send(b"hello")
    assert session.read(5) == b"hello"
    session.commit(5)
    session.write(bytes(reply))
    peer.expect_stream(bytes(reply))
    time.sleep(HOLD_S + 2)  # Only a session that has been calm for so long is left alone.
    seen = len(peer.trace().to_peer)
    rig.drop_state()
    rig.wait_status(live=1)
    if reply == 10:
        wait_until(lambda: any(each.seq > 128 for each in peer.trace().to_peer),
                   "an ACK from the third table's band")
        return
    session.write(b"push")
    peer.expect(length=4)
    # Only the lost table's last ACKs may come before it.
    assert next(each for each in peer.trace().to_peer[seen:]
                if each.length or each.seq != reply).length == 4
