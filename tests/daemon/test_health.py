"""What an operator sees of a gateway's stalls and resets, and the drain of a host."""
import pytest
from harness import HOST, PORT, TERMINAL, expect_reset, receive, wait_until
from harness.rig import program
from operating import SMALL, ask, echo, peer_of, reasons, refusal, start_release


def story(rig, kind):
    return [each for each in ask(rig, "why", TERMINAL)["events"] if each["kind"] == kind]


def is_refused(rig):
    try:
        rig.connect().close()
    except ConnectionRefusedError:
        return True
    except ConnectionResetError:  # It met the listener as that closed.
        pass
    return False


def test_why_tells_of_a_freeze_a_death_and_a_reset_after_the_daemons_restart(rig):
    daemon = rig.start_daemon(top=SMALL)
    gateway = start_release(rig, "sound")
    peer = echo(rig.connect())
    gateway.freeze()
    wait_until(lambda: any(each["seconds"] >= 1.5 and not each["over"]
                           for each in story(rig, "frozen")), "the freeze")
    assert "frozen" in rig.cli("verify", "--since", "0s", check=False).stdout
    gateway.thaw()
    echo(peer)
    session, = ask(rig, "sessions")
    assert max(session["last_input_seconds"], session["last_output_seconds"]) < (
        session["age_seconds"] - 1)
    gateway.kill()
    start_release(rig, "resetting")
    wait_until(lambda: story(rig, "recovery"), "the recovery's end")
    assert [(each["pid"], each["bearing"]) for each in story(rig, "owner_died")] == [
        (gateway.pid, "certain")]
    address = peer_of(peer)
    peer.sendall(b"a long payment\n")
    assert reasons(rig, peer) == ["message_too_long"]
    expect_reset(peer)
    daemon.terminate()
    rig.start_daemon()
    told = rig.cli("why", address).stdout
    assert told.index("was frozen for") < told.index("died") < told.index("message_too_long")
    assert "not well" in refusal(rig, "verify", "--since", "1h")


def test_a_step_that_hangs_shows_although_its_input_is_committed(rig):
    rig.start_daemon(top=SMALL)
    start_release(rig, "sound")
    peer = echo(rig.connect())
    (rig.dir / "store.stuck").touch()
    peer.sendall(b"pay\n")
    wait_until(lambda: rig.status()["oldest_unhandled_seconds"] > 1, "the message's age")
    wait_until(lambda: story(rig, "slow_handling"), "the stall")
    (rig.dir / "store.stuck").unlink()
    assert receive(peer, 4) == b"pay\n"
    rig.wait_status(oldest_unhandled_seconds=0)


def test_a_program_without_a_server_shows_traffic_and_stalls_and_cannot_be_drained(rig, stage):
    talk = stage.open()
    talk.exchange()
    talk.peer_sends(70)
    wait_until(lambda: story(rig, "no_commits"), "the stall")
    talk.exchange()
    wait_until(lambda: story(rig, "no_commits")[-1]["over"], "its end")
    status = rig.status()
    assert status["totals"]["requests"] > 0 and status["totals"]["replies"] > 0
    assert status["health"] is None and status["oldest_unhandled_seconds"] is None
    assert "cannot be drained" in refusal(rig, "drain", "--rate", "10")


def test_a_drain_closes_each_session_between_messages_and_outlasts_the_daemon(rig):
    daemon = rig.start_daemon(top=SMALL)
    start_release(rig, "sound")
    idle, typing, waiting = (echo(rig.connect()) for _ in range(3))
    typing.sendall(b"no")
    waiting.sendall(b"later\n")
    wait_until(lambda: sum(each["input_committed"] for each in ask(rig, "sessions")) == 20)
    rig.wait_status(unanswered=2)
    assert "sessions are left" in refusal(rig, "drain", "--rate", "1000", "--patience", "1")
    assert idle.recv(1) == b""
    idle.sendall(b"it crossed the FIN\n")
    idle.close()
    wait_until(lambda: is_refused(rig), "a refusal")
    typing.sendall(b"w\n")
    for peer, answer in (typing, b"now\n"), (waiting, b"later\n"):
        assert receive(peer, len(answer)) == answer and peer.recv(1) == b""
        peer.close()
    assert "sessions left: 0" in rig.cli("drain", "--rate", "1000").stdout
    rig.wait_status(unanswered=0)
    daemon.terminate()
    rig.start_daemon()
    wait_until(lambda: rig.status()["health"], "the gateway's return")
    assert is_refused(rig)
    rig.cli("drain", "--cancel")
    wait_until(lambda: not is_refused(rig), "the listener")
    echo(rig.connect())


@pytest.mark.parametrize("daemon_runs", [True, False])
def test_a_detach_ends_a_drain(rig, daemon_runs):
    daemon = rig.start_daemon(top=SMALL)
    start_release(rig, "sound")
    wait_until(lambda: rig.cli("drain", "--rate", "1000", check=False).returncode == 0, "the drain")
    wait_until(lambda: is_refused(rig), "a refusal")
    if not daemon_runs:
        daemon.terminate()
    rig.cli("detach", "--config", rig.config_path)
    wait_until(lambda: not is_refused(rig), "the listener")
    echo(rig.connect())
    rig.start_daemon()
    wait_until(lambda: rig.status()["health"], "the gateway's return")
    echo(rig.connect())


def test_a_drain_resets_a_connection_that_was_accepted_in_an_outage(rig):
    rig.start_daemon(top=SMALL, hold_seconds=600)
    gateway = start_release(rig, "sound")
    stored = echo(rig.connect())
    gateway.kill()
    rig.wait_status(held=1)
    newcomer = rig.connect()
    rig.wait_status(held=2)
    rig.spawn(program("holdfast"), "drain", "--rate", "1000")
    expect_reset(newcomer)
    rig.cli("drain", "--cancel")
    start_release(rig, "sound")
    echo(stored)


def test_a_drain_refuses_connections_while_the_table_is_replaced(rig):
    rig.start_daemon(top=SMALL)
    start_release(rig, "sound")
    lingering = echo(rig.connect())
    rig.spawn(program("holdfast"), "drain", "--rate", "1000")
    assert lingering.recv(1) == b""
    wait_until(lambda: is_refused(rig), "a refusal")
    for size in 5000, 6000, 7000:
        rig.write_config(top=f"max_sessions = {size}\ninput_copy_mib = 8")
        reload = rig.spawn(program("holdfast"), "reload")
        while reload.running():
            with rig.net.terminal.open_socket() as peer:
                peer.settimeout(0.01)
                assert peer.connect_ex((HOST, PORT)) != 0
        assert reload.wait() == 0


def test_a_drain_counts_the_connections_of_a_program_that_does_not_use_holdfast(rig):
    rig.start_daemon(top=SMALL)
    plain = rig.start_puppet(plain=True)
    rig.connect()
    assert plain.accept()
    assert "1 sessions are left" in refusal(rig, "drain", "--rate", "10", "--patience", "1")
    plain.process.kill()
    rig.cli("drain", "--rate", "10")


def test_a_drain_lets_a_long_reply_finish(rig):
    rig.start_daemon(top=SMALL)
    rig.start_gateway(workers=1)
    reader, *others = (rig.terminal() for _ in range(3))
    reader.exchange()
    reader.send(64, 64 << 20)
    rests = [each.frame() for each in others]
    for each, frame in zip(others, rests):
        each.socket.sendall(frame[:-1])
    wait_until(lambda: all(each["input_committed"] for each in ask(rig, "sessions")))
    rig.spawn(program("holdfast"), "drain", "--rate", "1000")
    for each, frame in zip(others, rests):  # Each has been quiet for less time than the reader.
        each.socket.sendall(frame[-1:])
        each.receive_all()
        assert each.socket.recv(1) == b""
    reader.receive_all()
    assert reader.socket.recv(1) == b""


def test_verify_finds_a_gateway_that_froze_before_the_daemons_restart(rig):
    daemon = rig.start_daemon(top=SMALL)
    gateway = start_release(rig, "sound")
    echo(rig.connect())
    gateway.freeze()
    daemon.terminate()
    rig.start_daemon()
    wait_until(lambda: "has not rejoined" in rig.cli("verify", "--since", "0s", check=False).stdout,
               "the finding", 30)
    gateway.thaw()
    wait_until(lambda: rig.cli("verify", "--since", "0s", check=False).returncode == 0, "a pass")
