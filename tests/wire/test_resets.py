"""Only an exact reset ends a session, and a session that is lost gets an exact one."""
import select
import socket

import pytest

from harness import (HOST, LEGACY, PORT, TERMINAL, Offer, PuppetError, ScriptedPeer, Stage, pattern,
                     wait_until)
from harness.stage import Conversation
from support import answer, carries_on, reset_by, say, spliced

WHEN = pytest.mark.parametrize("held", [False, True], ids=["live", "held"])


@WHEN
def test_a_stale_reset_is_survived(rig, link, address, held):
    stage = Stage(rig, address)
    peer, session = spliced(stage, link)
    if held:
        stage.crash()
    for seq in (0, 99, 101, 5000, 2**30, 2**31 + 100, -2**30):
        peer.inject(peer.segment(seq=seq, flags="R", timestamps=False))
        peer.inject(peer.segment(seq=seq, flags="R."))
    peer.listen()
    if not held:
        carries_on(peer, session)
    session = stage.replace(session, input=peer.snd_nxt, output_end=peer.rcv_nxt)
    carries_on(peer, session)


@WHEN
@pytest.mark.parametrize("waiting", [0, 50], ids=["idle", "uncommitted"])
def test_an_exact_reset_ends_the_session(tun, stage, held, waiting):
    peer, session = spliced(stage, tun)
    peer.send(pattern(100, 100 + waiting))
    if held:
        stage.crash()
        stage.rig.wait_status(held=1)
    peer.attentive = False  # As behind a firewall that forgets the connection at this RST.
    peer.send(flags="R", timestamps=False)
    stage.rig.wait_status(live=0, held=0)
    with pytest.raises(PuppetError, match="reset_by_peer"):
        stage.replace(session, input=100, output_end=100)


@WHEN
def test_a_rst_counts_only_at_the_last_ack_while_the_peer_answers(tun, stage, held):
    """RFC 5961 section 3. Whoever can inject data past a hole knows where the input ends."""
    peer, session = stage.script(tun)
    say(peer, session, 100, commit=False)
    if held:
        stage.crash()
        stage.rig.wait_status(held=1)
    peer.listen()
    peer.inject(peer.segment(seq=100, flags="R"))
    peer.expect(ack=0)
    peer.inject(peer.segment(b"x", seq=5000))
    peer.inject(peer.segment(seq=5001, flags="R"))
    peer.listen(5)  # A silent peer would be given up by then.
    assert stage.rig.status()["held" if held else "live"] == 1
    session = stage.replace(session)
    assert session.read(100) == pattern(0, 100)
    carries_on(peer, session)


@WHEN
def test_an_abort_with_uncommitted_input_ends_the_session(rig, stage, held):
    talk = stage.open()
    talk.peer_sends(100)
    talk.app_reads(100)
    stage.daemon.freeze()  # The challenge ACK alone has to do it.
    if held:
        stage.crash()
    reset_by(talk.peer)
    wait_until(lambda: [each.seq for each in talk.trace().from_peer if "R" in each.flags]
               == [100, 0], "a RST at our ACK")
    stage.daemon.thaw()
    rig.wait_status(live=0, held=0)


@pytest.mark.parametrize("when", ["refilled", "resumed"])
def test_a_blind_ack_after_a_table_loss_is_survived(rig, tun, stage, when):
    peer, session = stage.script(tun)
    carries_on(peer, session)
    stage.crash()
    peer.attentive = False
    rig.drop_state()
    if when == "resumed":
        session = stage.replace(session, input=100, output_begin=100, output_end=100)
    peer.inject(peer.segment(seq=30_000, ack=2**30))
    peer.listen()
    peer.attentive = True
    if when == "refilled":
        session = stage.replace(session, input=100, output_begin=100, output_end=100)
    say(peer, session, 100)
    answer(peer, session, 100)


def test_a_lost_connection_from_an_earlier_sessions_port_is_reset_in_the_outage(rig, stage):
    other, earlier = stage.open(), stage.open(source_port=5000)
    for each in (other, earlier):
        each.exchange()
    stage.crash()
    rig.wait_status(held=2)
    stage.daemon.kill()  # So that the record does not learn of the peer's RST.
    reset_by(earlier.peer)
    peer = rig.connect(source_port=5000)
    rig.net.replace_host()
    rig.start_daemon()
    rig.net.host_up()
    peer.sendall(b"hello")
    assert select.select([peer], [], [], 3)[0], "no RST"


@WHEN
def test_a_rebooted_peers_reset_at_our_ack_ends_the_session(tun, stage, held):
    """It answers with the number that it is told, which trails what the socket has received."""
    peer, session = stage.script(tun)
    say(peer, session, 100)
    say(peer, session, 50, commit=False)
    if held:
        stage.crash()
    peer.send(seq=100, flags="R", timestamps=False)
    stage.rig.wait_status(live=0, held=0)
    if not held:
        with pytest.raises(PuppetError, match="ECONNRESET"):
            session.read(1)


def test_an_abort_resets_at_the_exact_number_and_acknowledges_nothing(link, stage):
    peer, session = spliced(stage, link)
    say(peer, session, 50, commit=False)
    session.abort()
    wait_until(lambda: peer.was_reset, "the reset")
    peer.trace().assert_no_ack_past(100)


def reconnect(stage, old):
    """A rebooted peer on the same port. It resets whatever is not an answer to its SYN."""
    old.power_off()
    offer = Offer(isn=old.offer.isn - 2**30, first_timestamp=5)
    peer = ScriptedPeer(old.link, stage.address, offer)
    stage.rig.witnesses.append(peer.trace)

    def connected():
        peer.send_syn()
        for each in peer.listen():
            if not peer.syn_ack and "R" not in each.flags:
                old.inject(old.segment(seq=each.ack - old.offer.isn - 1, flags="R",
                                       timestamps=False))
        return peer.syn_ack

    wait_until(connected, "the new handshake")
    peer.send()
    return peer


@WHEN
def test_a_rebooted_peer_may_reuse_its_port(rig, tun, address, held):
    stage = Stage(rig, address)
    old_peer, old = spliced(stage, tun)
    say(old_peer, old, 50, commit=False)
    if held:
        stage.crash()
        stage.restart()
    peer = reconnect(stage, old_peer)
    session = stage.app.accept()
    assert session.id != old.id
    peer.send(pattern(0, 200))
    assert session.read(200) == pattern(0, 200)
    with pytest.raises(PuppetError):
        stage.app.resume(old.ticket, input=150, output_end=100) if held else old.commit(150)
    if not held:
        old.abort()
    assert not [each for each in peer.listen() if each.ack > 0 or "R" in each.flags]
    session.commit(200)
    peer.expect(ack=200)
    session = stage.replace(session, input=200)
    answer(peer, session, 100)


def test_a_stray_syn_does_not_end_a_session(tun, stage):
    peer, session = spliced(stage, tun)
    for held in (False, True):
        if held:
            stage.crash()
        for seq in (-1, 100, 2**30):
            peer.inject(peer.segment(seq=seq, flags="S"))
        peer.listen()
    carries_on(peer, stage.replace(session, input=100, output_end=100))


@pytest.mark.parametrize("activity", ["idle", "sending", "receiving"])
@pytest.mark.parametrize("loss", ["abandoned", "hold-expired", "daemon-dead", "table-lost"])
def test_a_lost_session_is_reset_even_if_the_first_reset_is_lost(rig, tap, activity, loss):
    stage = Stage(rig, hold_seconds=60 if loss == "table-lost" else 2)
    peer, session = stage.script(tap, LEGACY)
    peer.padding = b"\xaa" * 6
    carries_on(peer, session)
    peer.attentive = False
    if activity == "sending":
        say(peer, session, 1, commit=False)
    if activity == "receiving":  # It gets only the first half.
        session.write(pattern(100, 300))
        peer.expect(end=300)
        peer.rcv_nxt = 200
    if loss == "daemon-dead":
        stage.daemon.kill()
    stage.crash()
    if loss == "abandoned":
        stage.restart().call("abandon", ticket=session.ticket)
    if loss == "table-lost":
        rig.wait_status(held=1)
        rig.set_hold(2)
        rig.drop_state()
    if loss == "daemon-dead":  # Nobody waits for the session, so the filter ends its hold alone.
        peer.listen(3)
        peer.send(seq=99)
    if loss != "abandoned":
        peer.expect("R")
    peer.listen(4)  # The timer's own repeats of the reset end with the hold time.

    peer.attentive = True
    peer.send(pattern(100, 101), seq=100) if activity == "sending" else peer.send(seq=99)
    wait_until(lambda: peer.was_reset, "an exact reset")
    assert len(peer.listen(1)) <= 4
    peer.trace().assert_no_ack_past(100)


@pytest.mark.parametrize("acknowledged", [100, 200, 300])
def test_a_silent_peer_is_reset_wherever_its_ack_stands(rig, tun, acknowledged):
    stage = Stage(rig, hold_seconds=8)  # The daemon repeats the reset for as long again.
    peer, session = stage.script(tun)
    carries_on(peer, session)
    peer.attentive = False
    session.write(pattern(100, 300))
    peer.expect(end=300)
    stage.crash()
    peer.listen()
    peer.stream += pattern(100, acknowledged)
    peer.rcv_nxt, peer.attentive = acknowledged, True
    wait_until(lambda: peer.was_reset, "an exact reset")


@pytest.mark.parametrize("timestamps", [1, 0], ids=["modern", "legacy"])
def test_a_peer_that_is_dialling_from_its_old_port_connects_after_a_reboot(rig, timestamps):
    """The SYN that looks for the old peer makes a simultaneous open with the new one."""
    rig.net.terminal.sysctl("ipv4.tcp_timestamps", timestamps)
    stage, talk, peer = reboot_under_a_redial(rig)
    with rig.net.dropping("iifname to-terminal tcp flags == syn"):
        peer.connect_ex((HOST, PORT))
        with pytest.raises(PuppetError, match="rebooted"):
            talk.resume(stage.app)
        assert select.select([], [peer], [], 10)[1]
    assert_serves_through_a_crash(rig, stage, peer)


def test_such_a_peer_may_offer_scaling_that_the_old_session_lacked(rig):
    rig.net.terminal.sysctl("ipv4.tcp_window_scaling", 0)
    stage, talk, peer = reboot_under_a_redial(rig)
    rig.net.terminal.sysctl("ipv4.tcp_window_scaling", 1)
    with rig.net.dropping("iifname to-terminal tcp flags == syn"):
        peer.connect_ex((HOST, PORT))
        with pytest.raises(PuppetError, match="rebooted"):
            talk.resume(stage.app)
        assert select.select([], [peer], [], 30)[1]
    assert_serves_through_a_crash(rig, stage, peer)


def test_such_a_peer_may_have_lost_the_listeners_syn_ack(rig):
    stage, talk, peer = reboot_under_a_redial(rig)

    def resets():
        return sum("R" in each.flags for each in stage.capture.segments())

    with rig.net.dropping("oifname to-terminal tcp flags == syn|ack"):
        peer.connect_ex((HOST, PORT))
        wait_until(lambda: rig.net.host.run("ss", "-Htn", "state", "syn-recv"), "a half-open one")
        before = resets()
        with pytest.raises(PuppetError, match="rebooted"):
            talk.resume(stage.app)
        wait_until(lambda: resets() >= before + 2, "the repeat that would have had a SYN")
    assert select.select([], [peer], [], 60)[1]
    assert_serves_through_a_crash(rig, stage, peer)


def reboot_under_a_redial(rig):
    """Returns the old conversation too, and a socket that has its port."""
    stage = Stage(rig)
    talk = stage.open(source_port=5000)
    talk.exchange()
    stage.daemon.kill()
    stage.crash()
    rig.net.replace_host()
    reset_by(talk.peer)
    (rig.dir / "control.sock.gateway.records").unlink()
    rig.start_daemon()
    rig.net.host_up()
    stage.app, peer = rig.start_puppet(), rig.net.terminal.open_socket()
    peer.bind((TERMINAL, 5000))
    peer.setblocking(False)
    return stage, talk, peer


def assert_serves_through_a_crash(rig, stage, peer):
    assert peer.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR) == 0
    talk = Conversation(peer, stage.app.accept(), None)
    talk.exchange(100_000, 100_000, timeout=5)
    stage.crash()
    talk.resume(rig.start_puppet())
    talk.exchange()


@pytest.mark.parametrize("aborted", [True, False], ids=["aborted", "forged"])
def test_syns_check_a_doubtful_reset_while_the_daemon_is_away(tun, stage, aborted):
    """The peer's firewall has forgotten the old connection, and passes only a SYN-ACK."""
    old_peer, old = stage.script(tun)
    say(old_peer, old, 100, commit=False)
    stage.daemon.kill()
    if aborted:
        old_peer.power_off()
    old_peer.inject(old_peer.segment(seq=100, flags="R", timestamps=False))
    peer = ScriptedPeer(tun, stage.address, Offer(isn=2**30, first_timestamp=5000))
    if aborted:
        wait_until(lambda: peer.send_syn() or (peer.listen(0.5) and peer.syn_ack), "a SYN-ACK", 10)
        peer.send(b"hello")
        assert stage.app.accept().read(5) == b"hello"
        return
    for _ in range(6):
        peer.send_syn()
        old_peer.listen(0.5)
    old.commit(100)
    old_peer.expect(ack=100)
