"""What an operator or the host does to a daemon that is serving, or is about to restart."""
import itertools
import select
import socket
import struct
import time

import pytest

from harness import HOST6, LEGACY, PORT, TERMINAL, Stage, expect_reset, receive, wait_until
from harness.hooks import EGRESS, Hook
from harness.rig import program
from harness.stage import Conversation
from operating import SMALL, ask, is_stopped, refusal, start_other_daemon, with_faults


def test_a_deleted_control_socket_is_made_again(rig, stage):
    talk = stage.open()
    rig.socket_path.unlink()
    wait_until(rig.socket_path.exists, "the socket")
    wait_until(lambda: "made the control socket again" in stage.daemon.output(), "the log")
    stage.suffer()
    talk.verify()


@pytest.mark.parametrize("known", [True, False], ids=["once-known", "never-known"])
def test_a_missing_user_keeps_no_service_from_resuming(rig, known):
    other = '[[service]]\nname = "other"\nport = 7001\nuser = "%s"\n'
    stage = Stage(rig, top=SMALL, service=other % "root" if known else "")
    talk = stage.open()
    rig.write_config(top=SMALL, service=other % "nobody-at-all")
    assert "no user" in refusal(rig, "reload")
    stage.suffer("crash-without-daemon")
    talk.verify()
    assert [(each["service"], each["kind"]) for each in ask(rig, "status")["obstacles"]] == [
        ("other", "user")]


@pytest.mark.parametrize("old, new, cause", [
    ('"gateway"', '"payments"', "would strand 9 sessions"),
    ("port = 7000", "port = 7001", "would strand"),
    ("max_sessions", "mark = 0x2000\nmax_sessions", "mark cannot change"),
    ("max_sessions = 4096", "max_sessions = 8", "too small")])
def test_check_fails_a_file_with_which_no_daemon_would_start(rig, stage, old, new, cause):
    for _ in range(9):
        stage.open()
    rig.cli("check", "--config", rig.config_path)
    rig.config_path.write_text(rig.config_path.read_text().replace(old, new))
    done = rig.cli("check", "--config", rig.config_path, check=False)
    assert done.returncode == 1 and cause in done.stdout


@pytest.mark.parametrize("daemon", ["runs", "restarts"])
@pytest.mark.races_a_clock
def test_an_operators_hold_outlasts_the_table(rig, daemon):
    stage = Stage(rig, top=SMALL, hold_seconds=5)
    talk, other = stage.open(), stage.open()
    stage.conversations = [talk]
    stage.crash()
    rig.wait_status(held=2)
    rig.cli("hold", "--seconds", "600", "--id", f"{talk.session.id:x}")
    if daemon == "restarts":
        stage.daemon.kill()
        rig.start_daemon()
    rig.drop_state()
    expect_reset(other.peer)
    time.sleep(0.5)
    stage.restart()
    talk.verify()


def test_a_running_gateways_listener_follows_a_new_filter(rig, stage):
    rig.cli("detach")
    stage.daemon.wait()
    rig.start_daemon(top=SMALL + "mark = 0x2000")
    wait_until(lambda: "fwmark:0x3000" in rig.net.host.run("ss", "-Hltne", f"sport = {PORT}"),
               "the new mark")
    talk = stage.open()
    stage.suffer()
    talk.verify()
    rig.cli("detach", "--reset")
    stage.open().exchange()


def test_a_mistaken_command_line_exits_with_2(rig, stage):
    for command in ("reset", "reset --peer junk", "reset --id zz", "drop-state"):
        assert rig.cli(*command.split(), check=False).returncode == 2


def test_an_ipv6_subnet_chooses_no_ipv4_peer(rig):
    stage = Stage(rig, "::", top=SMALL)
    old, new = rig.connect(), rig.connect(HOST6)
    rig.wait_status(live=2)
    assert "reset: 1" in rig.cli("reset", "--peer", "::/0").stdout
    expect_reset(new)
    old.sendall(b"x")
    assert stage.app.accept().read(1) == b"x"


def dial_link_local(rig):
    rig.net.host.ip("addr add fe80::2/64 dev eth0 nodad")
    rig.net.router.ip("addr add fe80::1/64 dev to-host nodad")
    with rig.net.router.entered():
        scope = socket.if_nametoindex("to-host")
    peer = rig.net.router.open_socket(socket.AF_INET6)
    peer.settimeout(20)
    peer.connect(("fe80::2", PORT, 0, scope))
    return peer


def test_an_unprotected_link_local_connection_can_be_reset(rig):
    stage = Stage(rig, "::", top=SMALL, service="drain = true")
    peer = dial_link_local(rig)
    stage.app.accept()
    assert "reset: 1" in rig.cli("reset", "--state", "unprotected").stdout
    expect_reset(peer)


def test_a_link_local_session_is_taken_from_a_frozen_owner(rig):
    stage = Stage(rig, "::", top=SMALL)
    talk = Conversation(dial_link_local(rig), stage.app.accept(), None)
    talk.exchange()
    stage.app.process.freeze()
    talk.resume(rig.start_puppet(listen=None, if_taken="take_over"))
    talk.exchange()


def test_a_frozen_owners_unclaimed_upstream_goes_to_its_successor(rig):
    stage = Stage(rig, top=SMALL, service=f'upstreams = ["{TERMINAL}:8000"]')
    upstream = rig.net.terminal.open_socket()
    upstream.bind((TERMINAL, 8000))
    upstream.listen()
    with rig.net.dropping("tcp dport 8000"):
        commands = stage.app.process.popen.stdin
        commands.write(b'{"op": "connect", "address": "%s:8000"}\n' % TERMINAL.encode())
        commands.flush()
        wait_until(lambda: rig.net.host.run("ss", "-Htn", "state", "syn-sent"), "the dial")
        stage.app.process.freeze()
    with upstream.accept()[0] as peer:
        peer.settimeout(20)
        heir = rig.start_puppet(listen=None, if_taken="take_over")
        heir.finish_recovery()
        heir.accept().write(b"ok")
        assert receive(peer, 2) == b"ok"


def test_a_slow_move_feeds_the_watchdog_and_admits_owners_before_it_tidies_up(rig, stage):
    stage.daemon.kill()
    rig.write_config(top=SMALL.replace("4096", "5000", 1))
    manager = rig.net.host.open_socket(socket.AF_UNIX, socket.SOCK_DGRAM)
    manager.bind(str(rig.dir / "notify"))
    manager.settimeout(20)
    (rig.dir / "step").touch()
    daemon = rig.spawn(program("holdfast"), "daemon", "--config", rig.config_path,
                       env={**with_faults(rig), "NOTIFY_SOCKET": str(rig.dir / "notify")})
    wait_until(lambda: is_stopped(daemon), "the first step", 60)
    while "moved the sessions" not in daemon.output():
        daemon.thaw()
        wait_until(lambda: is_stopped(daemon), "the next step")
    assert b"WATCHDOG=1" in manager.recv(100)
    client = rig.net.host.open_socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
    assert client.connect_ex(str(rig.socket_path)) == 0


def test_resets_of_connections_that_nobody_took_read_no_records(rig, stage):
    def reads():
        with open(f"/proc/{stage.daemon.pid}/io") as counts:
            return int(dict(line.split(": ") for line in counts)["syscr"])

    stage.open()
    stage.crash()
    rig.wait_status(held=1)
    before = reads()
    abortive = (socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    for _ in range(300):
        rig.connect(options=[abortive]).close()
    wait_until(lambda: rig.status()["resets"].get("reset_by_peer") == 300, "the resets")
    assert reads() - before < 300 * 40


def test_a_stalled_disk_under_the_marks_delays_no_repair(rig):
    (rig.dir / "marks").touch()
    rig.spawn(program("holdfast"), "daemon", "--config", rig.write_config(top=SMALL),
              env=with_faults(rig))
    wait_until((rig.dir / "stalled").exists, "a write of the marks", 60)
    rig.start_gateway(workers=1)
    terminal = rig.terminal()
    Hook(rig, EGRESS).detach_first()
    terminal.exchange()


def test_a_new_service_has_no_ended_sessions(rig, stage):
    stage.open()
    rig.cli("reset", "--all")
    stage.crash()
    head = rig.config_path.read_text().partition("[[service]]")[0]
    for services in ("", '[[service]]\nname = "new"\nport = 7001\n'):
        rig.config_path.write_text(head + services)
        rig.cli("reload")
    assert ask(rig, "sessions", "--service", "new", "--state", "ended") == []
    assert rig.status("new")["ended"] == 0


@pytest.mark.parametrize("how", ["unwritable", "deleted"])
def test_tables_are_counted_across_daemons_without_the_counts_file(rig, how):
    """Each table must reopen windows from a higher band of SEQs than the last."""
    file = rig.dir / "control.sock.tables"
    if how == "unwritable":
        file.mkdir()
    for count in range(3):
        daemon = rig.start_daemon(top=SMALL)
        assert int(ask(rig, "status")["table"]["id"][-2:], 16) == count
        daemon.kill()
        if how == "deleted":
            file.unlink()
        rig.net.replace_host()


def test_a_window_reopens_after_table_losses_that_were_not_counted(rig):
    link = rig.link(rig.net.router)  # It must outlast the host.
    (rig.dir / "control.sock.tables").mkdir()
    stage = Stage(rig)
    peer, session = stage.script(link, LEGACY)
    peer.send(b"pay")
    assert session.read(3) == b"pay"
    session.save()
    stage.crash()

    def lose_table_and_daemon():
        stage.daemon.kill()
        rig.net.replace_host()
        stage.daemon = rig.start_daemon()
        rig.net.host_up()
        peer.listen()

    lose_table_and_daemon()
    peer.send(b"pay", seq=0)
    session = stage.replace(session, input=3)
    peer.expect(ack=3, window=bool)
    peer.send(b"pay")
    assert session.read(3) == b"pay"
    stage.crash()
    rig.wait_status(held=1)
    peer.send(b"pay", seq=3)
    wl1 = peer.expect(window=0).seq
    lose_table_and_daemon()
    stage.replace(session, input=6)
    for _ in range(3):
        peer.send(seq=5)  # An empty window probe.
        time.sleep(1)
    peer.expect(seq=lambda at: at >= wl1, window=bool)


def test_a_daemon_starts_with_an_input_copy_too_small_for_what_is_held(rig, stage):
    talks = [stage.open() for _ in range(300)]  # More than 1 MiB and its reserve can take.
    for talk in talks:
        talk.peer_sends(10_000)
        talk.app_reads(10_000)
    rig.write_config(top=SMALL.replace("input_copy_mib = 8", "input_copy_mib = 1"))
    assert "input_copy_mib is too small" in refusal(rig, "reload")
    rig.cli("check", "--config", rig.config_path)
    stage.daemon.terminate()
    rig.start_daemon().wait_for("it stays 8 until a reload")
    for talk in talks:
        talk.app_commits()
    rig.cli("reload")
    talks[0].verify()


def test_another_service_does_not_keep_a_hold_from_ending(rig):
    stage = Stage(rig, top=SMALL, hold_seconds=2,
                  service='[[service]]\nname = "other"\nport = 7001\nuser = "root"')
    other = rig.start_puppet(listen=None, service="other")
    other.listen(f"{stage.address}:7001")
    busy, session = rig.connect(port=7001), other.accept()
    talk = stage.open()
    talk.exchange()
    stage.daemon.kill()
    stage.crash()
    talk.peer_sends(1)
    offsets = itertools.count(1)

    def commit_and_look():
        busy.sendall(b".")
        session.read(1)
        session.commit(next(offsets))
        return select.select([talk.peer], [], [], 0)[0]

    wait_until(commit_and_look, "a RST for the peer's retries", 60)
    expect_reset(talk.peer)
    # By the capture's clock, since the filter answers at once however busy the machine is.
    stalls = [each.time for each in talk.trace().to_peer if each.flags == "." and not each.window]
    assert all(each - stalls[0] < 8 for each in stalls)


def test_without_the_daemon_a_gateway_that_never_had_a_session_leaves_a_closed_port(rig):
    def is_refused():
        try:
            rig.connect(timeout=1).close()
        except OSError as error:
            return isinstance(error, ConnectionRefusedError)

    daemon = rig.start_daemon(top=SMALL)
    wait_until(is_refused, "the first sweep")
    app = rig.start_puppet()
    rig.cli("reload")
    time.sleep(0.7)  # For the sweep that this asks for. Without it the test shows less, but passes.
    daemon.kill()
    app.kill()
    with pytest.raises(ConnectionRefusedError):
        rig.connect()


def test_a_sweep_that_was_kept_waiting_does_not_put_off_the_end_of_a_hold(rig):
    rig.write_config(top=SMALL, hold_seconds=4)
    start_other_daemon(rig, program("holdfast"), env=with_faults(rig))
    app, peer = rig.start_puppet(), rig.connect()
    app.accept()
    app.kill()
    (rig.dir / "sweep").touch()
    assert select.select([peer], [], [], 15)[0], "the peer has been told nothing"
    expect_reset(peer)


def test_a_pause_in_the_daemon_does_not_put_off_the_repeat_of_a_syn_ack(rig):
    rig.write_config(top=SMALL, hold_seconds=600)
    start_other_daemon(rig, program("holdfast"), env=with_faults(rig))
    app = rig.start_puppet()
    rig.connect()
    app.accept().save()
    app.kill()
    rig.wait_status(held=1)
    (rig.dir / "patrol").touch()
    wait_until(lambda: not (rig.dir / "patrol").exists(), "the pause")
    with rig.net.dropping("tcp sport 5555 tcp flags == ack"):
        rig.connect(source_port=5555)
    rig.wait_status(held=2)
