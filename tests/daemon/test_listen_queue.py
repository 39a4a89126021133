"""More connections in an outage than the filter accepts for the application."""
import select

import pytest

from harness import HOST, PORT, ScriptedPeer, Stage, pattern, wait_until
from operating import ask

TINY = "max_sessions = 16\ninput_copy_mib = 8\nmax_handshakes = 4096\n"
LISTEN_QUEUE = 4096


def begin_outage(stage):
    talk = stage.open()
    talk.exchange()
    stage.crash()
    stage.rig.wait_status(live=0, held=1)
    return talk


def drops(rig):
    return ask(rig, "status")["drops"]


def dial_once(stage, link, port):
    """A peer that never repeats its SYN. It has sent a request if that was answered."""
    peer = ScriptedPeer(link, stage.address, port=port)
    unanswered = drops(stage.rig)["no_listener"]
    peer.send_syn()
    wait_until(lambda: peer.syn_ack or drops(stage.rig)["no_listener"] > unanswered, "the SYN")
    if peer.syn_ack:
        peer.send(pattern(0, 100))
    return peer


@pytest.mark.parametrize("ethernet", [False, True], ids=["tun", "tap"])
def test_a_syn_for_which_the_table_has_no_room_is_kept_for_the_listener(rig, address, ethernet):
    link = rig.link(ethernet=ethernet)  # First, so that the filter is on it from the start.
    stage = Stage(rig, address, top=TINY)
    talk = begin_outage(stage)
    peers = [dial_once(stage, link, 40000 + i) for i in range(20)]
    accepted = [peer for peer in peers if peer.syn_ack]
    kept = peers[len(accepted):]
    assert 12 <= len(accepted) <= 15 and not any(peer.syn_ack for peer in kept)
    assert drops(rig)["table_full"] == 0

    stage.restart()
    for _ in accepted:
        assert stage.app.accept().read(100) == pattern(0, 100)
    for peer in kept:
        peer.expect("S.")
    # The others have given up. This one has an ordinary handshake, and is protected.
    kept[0].send(pattern(0, 100))
    session = stage.app.accept()
    assert session.protected and session.read(100) == pattern(0, 100)
    session.commit(60)
    kept[0].expect(ack=60)
    assert stage.replace(session, input=60).read(40) == pattern(60, 100)
    kept[0].trace().assert_no_ack_past(60)
    assert not any(peer.was_reset for peer in peers)
    talk.verify()


def test_a_terminal_that_keeps_giving_up_fills_only_the_queue_and_a_health_check_passes(rig):
    stage = Stage(rig)
    begin_outage(stage)

    def ask_and_leave():
        with rig.net.terminal.open_socket() as peer:
            peer.setblocking(False)
            peer.connect_ex((HOST, PORT))
            poll = select.poll()
            poll.register(peer, select.POLLOUT)
            wait_until(lambda: poll.poll(50) or drops(rig)["no_listener"] > 0, "the SYN")
            return bool(poll.poll(0)) and peer.send(b"pay") == 3

    answered = next(count for count in range(2 * LISTEN_QUEUE) if not ask_and_leave())
    assert LISTEN_QUEUE - 1 <= answered <= LISTEN_QUEUE + 1
    for _ in range(3):
        rig.connect(namespace=rig.net.router).close()
