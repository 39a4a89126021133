"""Real unprivileged users, bad control messages and stated limits."""
import contextlib
import os
import socket
import stat
import struct
import subprocess
import time
from pathlib import Path

import pytest

from harness import HOST, PORT, PuppetError, wait_until
from harness.network import TERMINAL
from harness.rig import program
from operating import (SMALL, as_user, ask, copy_programs, refusal, reload, start_other_daemon,
                       with_faults)

OWNER, STRANGER = as_user("daemon"), as_user("nobody")
OWNED = 'user = "daemon"\n'
OTHER_SERVICE = '[[service]]\nname = "other"\nport = 7001\nuser = "nobody"\n'
HELLO, PROTECT, RELEASE, ADMIN, REPLY = 1, 2, 6, 7, 64


@pytest.fixture
def shared(rig, monkeypatch):
    """A daemon whose service belongs to one user, with a session that has committed input."""
    copy_programs(rig, monkeypatch)
    daemon = rig.start_daemon(top=SMALL, service=OWNED)
    app, peer = rig.start_puppet(**OWNER), rig.connect()
    session = app.accept()
    peer.sendall(b"4111111111111111")
    session.read(16)
    session.commit(8)
    return daemon, app, peer, session


def assert_resumes(rig, session):
    assert rig.start_puppet(listen=None, **OWNER).resume(session.ticket, input=8).read(8)


def test_only_the_services_user_may_own_it(rig, shared):
    _, app, _, session = shared
    app.kill()
    for user in (STRANGER, {}):
        with pytest.raises(PuppetError, match="not_permitted"):
            rig.start_puppet(if_taken="take_over", **user)
    assert_resumes(rig, session)


def test_another_services_user_cannot_use_a_ticket_or_see_the_sessions(rig, shared):
    _, app, _, session = shared
    reload(rig, service=OWNED + OTHER_SERVICE)
    app.kill()
    other = rig.start_puppet(listen=None, service="other", **STRANGER)
    with pytest.raises(PuppetError, match="foreign_ticket"):
        other.resume(session.ticket, input=8)
    with contextlib.suppress(PuppetError):
        other.call("abandon", ticket=session.ticket)
    status = ask(rig, "status", **STRANGER)
    assert [each["name"] for each in status["services"]] == ["other"] and "table" not in status
    assert ask(rig, "sessions", **STRANGER) == []
    assert "that you may see" in refusal(rig, "sessions", "--service", "gateway", **STRANGER)
    assert_resumes(rig, session)
    rig.cli("reset", "--all")
    assert len(wait_until(lambda: ask(rig, "resets", **OWNER))) == 1
    assert ask(rig, "resets", **STRANGER) == []


def test_only_root_administers(rig, shared):
    assert len(ask(rig, "sessions", **OWNER)) == 1
    assert "only root and the services' users" in refusal(rig, "status", **STRANGER)
    for command in (["reset", "--all"], ["hold", "--seconds", "9"], ["reload"],
                    ["drop-state", "--yes"], ["detach", "--reset"]):
        for user in (OWNER, STRANGER):
            assert "only root" in refusal(rig, *command, **user)
    assert "needs root" in refusal(rig, "daemon", "--config", rig.config_path, **OWNER)
    rig.wait_status(live=1)


def test_a_reload_that_changes_the_user_fences_the_old_one(rig, shared):
    _, app, _, session = shared
    reload(rig, service='user = "nobody"')
    wait_until(lambda: app.state()["fenced"])
    app.kill()
    assert rig.start_puppet(listen=None, **STRANGER).resume(session.ticket, input=8).read(8)


def test_a_user_can_be_a_number_that_the_host_does_not_know(rig, shared):
    _, app, _, session = shared
    reload(rig, service="user = 54321")
    app.kill()
    heir = rig.start_puppet(listen=None, user=54321, group=54321, extra_groups=[])
    assert heir.resume(session.ticket, input=8).read(8)
    assert rig.status()["user"] == "54321"


def test_a_stranger_who_binds_the_port_in_an_outage_gets_nothing(rig, shared):
    _, app, peer, session = shared
    capture = rig.capture()
    app.kill()
    squatter = rig.start_puppet(plain=True, **STRANGER)
    peer.sendall(b"more")
    wait_until(lambda: any(each.window == 0 for each in capture.segments()), "the filter's answer")
    rig.wait_status(held=1)
    assert not squatter.try_accept()
    resumed = rig.start_puppet(listen=None, **OWNER).resume(session.ticket, input=8)
    assert resumed.read(8) == b"11111111"
    resumed.commit(16)  # A peer that has timed out once sends nothing new before this.
    assert resumed.read(4) == b"more"
    assert not squatter.try_accept()
    assert not any(set(each.flags) & set("RFS") for each in capture.segments())


@pytest.mark.parametrize("cookies", [1, 2], ids=["usual", "syn-cookies"])
def test_a_stranger_who_binds_the_port_in_an_outage_gets_no_new_connection(rig, shared, cookies):
    rig.net.host.sysctl("ipv4.tcp_syncookies", cookies)
    _, app, _, session = shared
    app.kill()
    early = rig.connect()
    early.sendall(b"early")
    squatter = rig.start_puppet(plain=True, **STRANGER)
    with pytest.raises(TimeoutError):
        rig.connect(timeout=1.5)
    app = rig.start_puppet(listen=None, **OWNER)
    app.resume(session.ticket, input=8)
    with pytest.raises(PuppetError, match="EADDRINUSE"):
        app.listen(f"{HOST}:{PORT}")
    assert app.accept().read(5) == b"early"
    with pytest.raises(TimeoutError):
        rig.connect(timeout=1.5)
    assert not squatter.try_accept()


def test_a_gateway_that_cannot_bind_leaves_a_running_server_alone(rig, monkeypatch):
    copy_programs(rig, monkeypatch)
    rig.start_daemon(top=SMALL, service=OWNED)
    running = rig.start_puppet(plain=True, **STRANGER)
    early = rig.start_puppet(listen=None, **OWNER)
    with pytest.raises(PuppetError, match="EADDRINUSE"):
        early.listen(f"{HOST}:{PORT}")
    early.finish_recovery()
    rig.status()
    rig.connect()
    assert running.accept()


def test_a_gateway_that_has_only_an_upstream_leaves_a_running_server_alone(rig, monkeypatch):
    copy_programs(rig, monkeypatch)
    upstream = rig.net.terminal.open_socket()
    upstream.bind((TERMINAL, 5000))
    upstream.listen()
    rig.start_daemon(top=SMALL, service=f'{OWNED}\nupstreams = ["{TERMINAL}:5000"]')
    running = rig.start_puppet(plain=True, **STRANGER)
    early = rig.start_puppet(listen=None, **OWNER)
    with pytest.raises(PuppetError, match="EADDRINUSE"):
        early.listen(f"{HOST}:{PORT}")
    early.finish_recovery()
    early.connect(f"{TERMINAL}:5000")
    rig.connect()
    assert running.accept()


@pytest.mark.parametrize("cookies", [1, 2], ids=["usual", "syn-cookies"])
def test_the_services_own_user_may_serve_plain_tcp_while_sessions_are_held(rig, shared, cookies):
    rig.net.host.sysctl("ipv4.tcp_syncookies", cookies)
    shared[1].kill()
    plain = rig.start_puppet(plain=True, **OWNER)
    rig.connect()
    assert plain.accept()


@pytest.mark.parametrize("procedure", ["drain", "reset"])
def test_a_strangers_listener_gets_no_terminal_that_an_operator_turns_away(rig, procedure):
    daemon = rig.start_daemon(top=SMALL)
    gateway = rig.start_gateway(workers=1)
    terminals = [rig.terminal() for _ in range(100)]
    for each in terminals:
        each.exchange()
    if procedure == "drain":
        rig.spawn(program("holdfast"), "drain", "--rate", "1")
    else:
        gateway.kill()
        rig.wait_status(held=len(terminals))
        rig.spawn(program("holdfast"), "reset", "--service", "gateway", "--rate", "2")
        wait_until(lambda: rig.status()["resets"], "the first reset")
        daemon.freeze()  # Before a sweep can make amends.
    wait_until(lambda: not rig.net.host.run("ss", "-Hltn", f"sport = {PORT}"), "no listener")
    stranger = rig.spawn("socat", f"TCP-LISTEN:{PORT},bind={HOST},reuseaddr,fork", "PIPE",
                         **STRANGER)
    wait_until(lambda: f"pid={stranger.pid}," in rig.net.host.run("ss", "-Hltnp"), "its listener")
    with pytest.raises((TimeoutError, ConnectionError)):
        peer = rig.connect(timeout=2)
        peer.sendall(b"card number")
        peer.recv(1)


def test_a_drained_port_stays_guarded_when_its_last_listener_is_long_gone(rig):
    rig.start_daemon(top=SMALL)
    rig.start_gateway(workers=1)
    wait_until(lambda: rig.cli("drain", "--rate", "1", check=False).returncode == 0, "the drain")
    wait_until(lambda: not rig.net.host.run("ss", "-Hltn", f"sport = {PORT}"), "no listener")
    stranger = rig.spawn("socat", f"TCP-LISTEN:{PORT},bind={HOST},reuseaddr,fork", "PIPE",
                         **STRANGER)
    wait_until(lambda: f"pid={stranger.pid}," in rig.net.host.run("ss", "-Hltnp"), "its listener")
    with pytest.raises((TimeoutError, ConnectionError)):
        rig.connect(timeout=12)  # An address without a listener is otherwise forgotten after 5 s.


def test_a_strangers_listener_on_another_address_costs_the_fallback_no_syn_cookie(rig, shared):
    rig.net.host.sysctl("ipv4.tcp_syncookies", 2)
    rig.start_puppet(listen="127.0.0.1", plain=True, **STRANGER)
    shared[1].kill()
    plain = rig.start_puppet(plain=True, **OWNER)
    rig.connect()
    assert plain.accept()


def test_a_strangers_listener_resets_no_session_while_the_table_is_refilled(rig, shared):
    _, app, peer, session = shared
    app.kill()
    rig.start_puppet(plain=True, **STRANGER)
    capture = rig.capture()
    segment = rig.net.terminal.open_socket(kind=socket.SOCK_RAW, protocol=socket.IPPROTO_TCP)
    peer.sendall(b"more")
    wait_until(lambda: any(each.window == 0 for each in capture.segments()), "the filter's answer")
    sent = next(each for each in capture.segments() if each.length >= 4)
    seq = (sent.seq + sent.length - 4) % 2**32  # A retransmission can join it to earlier input.
    header = struct.pack("!HHIIBBHHH", sent.source[1], PORT, seq, sent.ack, 0x50, 0x10, 500, 0, 0)
    pseudo = socket.inet_aton(TERMINAL) + socket.inet_aton(HOST) + struct.pack("!HH", 6, 20)
    checksum = ~(int.from_bytes(pseudo + header, "big") % 0xffff) & 0xffff
    duplicate_ack = header[:16] + struct.pack("!HH", checksum, 0)
    for _ in range(3):
        dropping = rig.spawn(program("holdfast"), "drop-state", "--yes")
        while dropping.running():
            segment.sendto(duplicate_ack, (HOST, 0))
            time.sleep(0.0002)
    assert not any("R" in each.flags for each in capture.segments())
    assert_resumes(rig, session)


def test_owners_are_admitted_when_proc_hides_other_users(rig, shared):
    daemon, app, _, session = shared
    daemon.kill()
    app.kill()
    script = ("mount -t proc -o hidepid=1,gid=999 proc /proc && exec setpriv --inh-caps=-all"
              ' --bounding-set=-all,+sys_admin,+net_admin "$@"')
    daemon = rig.spawn("unshare", "--mount", "sh", "-c", script, "sh", program("holdfast"),
                       "daemon", "--config", rig.config_path)
    wait_until(lambda: "is serving" in daemon.output(), "the daemon", 60)
    assert_resumes(rig, session)


def records_of(process):
    """The inodes of the files of version records that it has open."""
    links = Path(f"/proc/{process.pid}/fd").iterdir()
    return {each.stat().st_ino for each in links if ".records" in os.readlink(each)}


@pytest.mark.parametrize("by", ["reload", "restart"])
def test_a_former_user_keeps_neither_the_records_nor_the_port(rig, shared, by):
    daemon, app, _, session = shared
    former = records_of(app.process)
    app.process.freeze()
    if by == "reload":
        reload(rig, service='user = "nobody"')
    else:
        daemon.kill()
        rig.start_daemon(top=SMALL, service='user = "nobody"')
    heir = rig.start_puppet(**STRANGER)
    assert former and records_of(heir.process) and not former & records_of(heir.process)
    assert heir.resume(session.ticket, input=8).read(8)
    rig.connect()
    assert heir.accept()


def test_a_former_user_confirms_nothing_once_the_next_has_resumed(rig, shared):
    _, app, _, session = shared
    app.process.freeze()
    reload(rig, service='user = "nobody"')
    resumed = rig.start_puppet(listen=None, **STRANGER).resume(session.ticket, input=8)
    app.process.thaw()
    with pytest.raises(PuppetError, match="fenced"):
        session.save()
    assert resumed.save()


def test_state_is_private_and_no_payload_is_kept_or_logged(rig, shared):
    daemon, _, peer, _ = shared
    shown = rig.cli("sessions", "--json").stdout
    rig.cli("reset", "--all")
    wait_until(lambda: ask(rig, "resets"))
    state = rig.dir / "state"
    for path in [state, *state.rglob("*")]:
        assert stat.S_IMODE(path.stat().st_mode) & 0o077 == 0, path
        assert path.is_dir() or b"41111111" not in path.read_bytes()
    assert "41111111" not in daemon.output() + shown


def message(kind, body=b"", value=0, version=2):
    return struct.pack("=IHHII", 0x48464d31, version, kind, value, 0) + body


def hello(service=b"gateway", store_id=9):
    return message(HELLO, struct.pack("=64sQQHB5x", service, store_id, 0, 0, 0))


def control(rig):
    connection = rig.net.host.open_socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
    connection.connect(str(rig.socket_path))
    connection.settimeout(20)
    return connection


def request(connection, packet, *sockets):
    """The reply's error code and text."""
    socket.send_fds(connection, [packet], [each.fileno() for each in sockets])
    reply = connection.recv(1 << 16)
    kind, code = struct.unpack_from("=HI", reply, 6)
    assert kind == REPLY
    return code, reply[16:]


def test_the_search_for_unused_commit_pages_grows_no_faster_than_the_owners(rig):
    rig.write_config(top=SMALL)
    start_other_daemon(rig, program("holdfast"), env=with_faults(rig))
    keys_read = rig.dir / "count"
    keys_read.touch()
    owners = 100
    for store_id in range(1, owners + 1):
        calls = rig.net.host.open_socket(kind=socket.SOCK_DGRAM)
        calls.bind(("127.0.0.1", 0))
        assert request(control(rig), hello(store_id=store_id), calls)[0] == 0
        time.sleep(0.03)  # Lets the daemon enter each page by itself.
    assert 0 < keys_read.stat().st_size < 10 * owners


def test_bad_messages_are_refused_while_sessions_carry_on(rig, stage):
    talk = stage.open()
    calls = rig.net.host.open_socket(kind=socket.SOCK_DGRAM)
    foreign = rig.net.router.open_socket(kind=socket.SOCK_DGRAM)
    for packet, sockets, cause in [
            (b"GET / HTTP/1.0", [], b"version 2"),
            (message(ADMIN, b"{}", version=1), [], b"version 2"),
            (message(99), [], b"version 2"),
            (message(ADMIN, b" " * 40_000), [], b"version 2"),
            (hello()[:-1], [calls], b"version 2"),
            (message(RELEASE), [], b"hello first"),
            (hello(), [], b"call socket"),
            (hello(), [foreign], b"another network namespace"),
            (hello(store_id=0), [calls], b"zero"),
            (hello(b"a\nb"), [calls], b'"a\\nb"'),
            (message(ADMIN, b"[" * 30_000), [], b"flat"),
            (message(ADMIN, b'{"command": 7}'), [], b"string"),
            (message(ADMIN, b'{"command": "reset", "peer": null}'), [], b"string"),
            (message(ADMIN, b'{"command": "reset", "peers": "198.19.0.1"}'), [], b'"peers"')]:
        code, text = request(control(rig), packet, *sockets)
        assert code != 0 and cause in text, packet[:60]
    talk.verify()


def test_only_unused_tcp_sockets_of_this_namespace_are_marked(rig, stage):
    host, owner = rig.net.host, control(rig)
    assert request(owner, hello(), host.open_socket(kind=socket.SOCK_DGRAM))[0] == 0
    listener = host.open_socket()
    listener.listen()
    for unfit in (listener, host.open_socket(kind=socket.SOCK_DGRAM), rig.net.router.open_socket()):
        assert request(owner, message(PROTECT), unfit)[0] != 0
        assert unfit.getsockopt(socket.SOL_SOCKET, socket.SO_MARK) == 0
    fit = host.open_socket()
    assert request(owner, message(PROTECT), fit)[0] == 0
    assert fit.getsockopt(socket.SOL_SOCKET, socket.SO_MARK) == 0x1000


def test_strangers_connections_are_limited_and_crowd_nobody_out(rig, shared):
    _, app, _, session = shared
    script = ("import socket, sys\n"
              "all = [socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) for _ in range(17)]\n"
              "for each in all: each.connect(sys.argv[1])\n"
              "print(all[-1].recv(999)[16:].decode(), flush=True); input()")
    crowd = rig.spawn("/usr/bin/python3", "-c", script, rig.socket_path, stdin=subprocess.PIPE,
                      **STRANGER)
    wait_until(lambda: "limit of 16 control connections" in crowd.output())
    app.kill()
    assert_resumes(rig, session)


def test_a_full_table_refuses_new_sessions_and_keeps_the_old(rig, stage):
    reload(rig, top="max_sessions = 16\ninput_copy_mib = 8")
    wait_until(lambda: ask(rig, "status")["table"]["entries"] == 0, "the self-test's entry to go")
    talks = [stage.open() for _ in range(16)]
    for _ in range(40):
        with pytest.raises((ConnectionRefusedError, ConnectionResetError)):
            rig.connect().recv(1)
    assert ask(rig, "status")["drops"]["table_full"] >= 40
    for each in talks:
        each.exchange()
    stage.suffer()
    reload(rig)
    for each in talks + [stage.open()]:
        each.verify()


def test_other_ports_are_untouched(rig, stage):
    capture, listener = rig.capture(), rig.net.host.open_socket()
    listener.bind((HOST, PORT + 1))
    listener.listen()
    peer = rig.connect(port=PORT + 1)
    peer.sendall(os.urandom(100))
    wait_until(lambda: capture.trace(peer, PORT + 1).acknowledged() == 100)
    with pytest.raises(ConnectionRefusedError):
        rig.connect(port=PORT + 2)
    with pytest.raises(ConnectionRefusedError):
        rig.connect(TERMINAL, PORT, namespace=rig.net.host)
