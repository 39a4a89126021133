"""More connections in an outage than the filter accepts for the application."""
import select

import pytest

from harness import HOST, PORT, ScriptedPeer, Stage, pattern, wait_until
from operating import ask

TINY = "max_sessions = 32\ninput_copy_mib = 8\nmax_handshakes = 4096\n"
LISTEN_QUEUE = 4096


def begin_outage(stage):
    talk = stage.open()
    talk.exchange()
    stage.crash()
    stage.rig.wait_status(live=0, held=1)
    return talk


def drops(rig):
    return ask(rig, "status")["drops"]


def wait_for_answer_or_drop(rig, peer, drops_so_far):
    wait_until(lambda: peer.syn_ack or drops(rig)["no_listener"] > drops_so_far, "the SYN")


def dial_once(stage, link, count):
    """Peers that never repeat their SYN: those that have sent a request, and the unanswered."""
    accepted, kept = [], []
    for port in range(40000, 40000 + count):
        peer = ScriptedPeer(link, stage.address, port=port)
        peer.send_syn()
        wait_for_answer_or_drop(stage.rig, peer, len(kept))
        if peer.syn_ack:
            peer.send(pattern(0, 100))
        (accepted if peer.syn_ack else kept).append(peer)
    return accepted, kept


@pytest.mark.parametrize("ethernet", [False, True], ids=["tun", "tap"])
def test_a_syn_for_which_the_table_has_no_room_is_kept_for_the_listener(rig, address, ethernet):
    link = rig.link(ethernet=ethernet)  # First, so that the filter is on it from the start.
    stage = Stage(rig, address, top=TINY)
    talk = begin_outage(stage)
    accepted, kept = dial_once(stage, link, 34)
    assert 27 <= len(accepted) <= 28  # The daemon's self-test has an entry for a while.
    assert drops(rig)["table_full"] == 0
    for peer in kept:
        peer.attentive = False  # All but the first have given up, and so take no entry.

    stage.restart()
    for _ in accepted:
        assert stage.app.accept().read(100) == pattern(0, 100)
    for peer in kept:
        peer.expect("S.")
    # The one that still waits has an ordinary handshake, and is protected.
    kept[0].attentive = True  # Sooner, it could be accepted in place of one of those.
    kept[0].send(pattern(0, 100))
    session = stage.app.accept()
    assert session.protected and session.read(100) == pattern(0, 100)
    session.commit(60)
    kept[0].expect(ack=60)
    assert stage.replace(session, input=60).read(40) == pattern(60, 100)
    kept[0].trace().assert_no_ack_past(60)
    assert not any(peer.was_reset for peer in accepted + kept)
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
