"""What release 0.3.0 has stored opens whole, and its host upgrades in any order of the parts."""
import contextlib
import fcntl
import json
import os
import shutil
import termios
from pathlib import Path

import pytest

from harness import HOST, PORT, receive, wait_until
from harness.network import endpoint

ROOT = Path(__file__).resolve().parents[2]
BUILD = Path(os.environ["HOLDFAST_BUILD_DIR"]).resolve()
OLD = BUILD / "release-0.3.0"


@contextlib.contextmanager
def old_programs():
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("HOLDFAST_BUILD_DIR", str(OLD / "build"))
        yield


@pytest.fixture
def old_daemon(rig):
    with old_programs():
        daemon = rig.start_daemon()
        assert json.loads(rig.cli("status", "--json").stdout)["version"] == "0.3.0"
    return daemon


def upgrade_daemon(rig, old_daemon):
    assert old_daemon.terminate() == 0
    rig.start_daemon()


def key_file(rig):
    (rig.dir / "key").write_bytes(bytes(range(32)))
    return rig.dir / "key"


def start_python(rig, release, *argv):
    """`release` is OLD or ROOT, and gives the package and the library."""
    build = BUILD if release == ROOT else OLD / "build"
    process = rig.spawn("/usr/bin/python3", *argv, env={"PYTHONPATH": str(release / "python"),
                                                        "LD_LIBRARY_PATH": str(build / "lib")})
    wait_until(lambda: rig.net.host.run("ss", "-Hltn", f"sport = {PORT}"), "the listener")
    return process


def refusal(rig, store, *flags):
    process = rig.spawn("/usr/bin/python3", ROOT / "tests/server/ledger_steps.py", endpoint(HOST),
                        rig.dir / store, *flags,
                        env={"PYTHONPATH": str(ROOT / "python"),
                             "LD_LIBRARY_PATH": str(BUILD / "lib")})
    assert process.wait() == 1
    return process.output()


def wait_acknowledged(peer):
    wait_until(lambda: fcntl.ioctl(peer, termios.TIOCOUTQ, bytes(4)) == bytes(4), "the ACK")


@pytest.mark.parametrize("first", ["daemon", "gateway", "standby"])
@pytest.mark.parametrize("encrypted", [False, True], ids=["clear", "encrypted"])
def test_the_gateway_loses_no_session(rig, old_daemon, encrypted, first):
    key = ["--store-key", key_file(rig)] if encrypted else []
    with old_programs():
        gateway = rig.start_gateway(*key)
    terminals = [rig.terminal() for _ in range(20)]
    for each in terminals:
        each.exchange()
    if first == "daemon":
        upgrade_daemon(rig, old_daemon)
        terminals.append(rig.terminal())
        for each in terminals:
            each.exchange()
    terminals[0].send(reply=3_000_000)  # Stuck behind the terminal's window.
    half = terminals[1].frame(4000)
    terminals[1].socket.sendall(half[:1000])
    wait_acknowledged(terminals[1].socket)
    if first == "standby":
        successor = rig.start_gateway(*key, "--standby", wait=False)
        wait_until(lambda: "standing by" in successor.output(), "the standby")
    gateway.kill()
    terminals[1].socket.sendall(half[1000:])
    for each in terminals[2:10]:
        each.send(3000)
    if first != "standby":
        successor = rig.start_gateway(*key)
    for each in terminals:
        each.receive_all()
        each.exchange()
    if first != "daemon":
        upgrade_daemon(rig, old_daemon)
    successor.kill()
    rig.drop_state()
    rig.start_gateway(*key)
    for each in terminals:
        each.exchange()


@pytest.mark.parametrize("encrypted", [False, True], ids=["clear", "encrypted"])
def test_steps_keep_their_states_rows_and_waiting_messages(rig, old_daemon, encrypted):
    argv = [Path(__file__).with_name("ledger.py"), endpoint(HOST), rig.dir / "store"]
    argv += [key_file(rig)] if encrypted else []
    ledger = start_python(rig, OLD, *argv)
    peer = rig.connect()
    lines = peer.makefile("r")
    peer.sendall(b"one\nlater\n")
    assert [lines.readline(), lines.readline()] == ["1  []\n", "2 one [one]\n"]
    (rig.dir / "store.paused").touch()
    peer.sendall(b"three\n" + b"4" * 1000 + b"\nfi")
    wait_acknowledged(peer)
    ledger.kill()
    (rig.dir / "store.paused").unlink()
    upgrade_daemon(rig, old_daemon)
    start_python(rig, ROOT, *argv)
    peer.sendall(b"ve\n")
    heard = [lines.readline() for _ in range(4)]
    heard.remove("due stale=0\n")
    assert heard == ["3 later [one,later]\n", "4 three [one,later,three]\n",
                     f"5 {'4' * 1000} [one,later,three,{'4' * 1000}]\n"]


def test_the_counter_goes_on_from_its_snapshots_and_tickets(rig, old_daemon):
    incr = b"*2\r\n$4\r\nINCR\r\n$4\r\nhits\r\n"
    argv = [OLD / "examples/resp-counter/counter.py", endpoint(HOST), rig.dir / "counters.db"]
    counter = start_python(rig, OLD, *argv)
    peer = rig.connect()
    peer.sendall(incr + incr[:10])
    assert receive(peer, 4) == b":1\r\n"
    wait_acknowledged(peer)
    counter.kill()
    upgrade_daemon(rig, old_daemon)
    rig.drop_state()  # So that only the ticket and the version record know the session.
    start_python(rig, ROOT, *argv)
    peer.sendall(incr[10:])
    assert receive(peer, 4) == b":2\r\n"


def test_a_second_upgrade_after_going_back_to_a_copy_finds_the_store_current(rig):
    def serve(release, store):
        ledger = start_python(rig, release, Path(__file__).with_name("ledger.py"), endpoint(HOST),
                              rig.dir / store)
        with rig.connect() as peer:
            peer.sendall(b"one\n")
            assert peer.recv(1) == b"1"
            ledger.kill()
        return ledger.output()

    rig.start_daemon()
    serve(OLD, "store")
    for copy in ("kept", "older"):
        shutil.copytree(rig.dir / "store", rig.dir / copy)
    serve(ROOT, "store")
    serve(OLD, "kept")
    assert "old copy" not in serve(ROOT, "kept")
    assert "old copy" in refusal(rig, "older")


def test_a_trial_with_plain_leaves_nothing_that_misleads_a_later_start(rig):
    def serving(*flags):
        gateway = rig.start_gateway(*flags, workers=1, wait=False)
        wait_until(lambda: "serving with" in gateway.output(), "the gateway")
        return gateway

    rig.start_daemon()
    with old_programs():
        gateway = serving()
    terminal = rig.terminal()
    terminal.exchange()
    gateway.kill()
    plain = rig.start_gateway("--plain", workers=1, wait=False)
    assert plain.wait() == 1 and "protected sessions" in plain.output()
    with old_programs():
        gateway = serving()
    terminal.exchange()
    assert rig.start_gateway("--plain", "--take-over", workers=1, wait=False).wait() == 1
    terminal.exchange()
    gateway.kill()
    gateway = serving()
    terminal.exchange()
    assert "old copy" not in gateway.output()


def visit(rig, release, store, *flags, steps=1):
    """Gives the output of a start that has had so many steps."""
    process = start_python(rig, release, ROOT / "tests/server/ledger_steps.py", endpoint(HOST),
                           rig.dir / store, *flags)
    with rig.connect() as peer, peer.makefile("rb") as lines:
        for _ in range(steps):
            peer.sendall(b"hello\n")
            assert lines.readline()
        process.kill()
    return process.output()


def test_a_trial_with_plain_does_not_hide_the_restore_of_its_store(rig):
    rig.start_daemon()
    visit(rig, OLD, "store")
    shutil.copytree(rig.dir / "store", rig.dir / "backup")
    visit(rig, OLD, "store", steps=5)
    visit(rig, OLD, "store")
    assert "protected sessions" in refusal(rig, "backup", "plain")
    assert "old copy" in refusal(rig, "backup")
    (rig.dir / "backup/accept-loss").touch()
    assert "old copy" in visit(rig, ROOT, "backup", "plain")


def test_a_trial_with_plain_after_a_failed_upgrade_leaves_the_store_current(rig):
    rig.start_daemon()
    visit(rig, OLD, "store")
    shutil.copytree(rig.dir / "store", rig.dir / "kept")
    visit(rig, ROOT, "store")
    visit(rig, OLD, "kept", steps=30)
    assert "protected sessions" in refusal(rig, "kept", "plain")
    for _ in range(2):
        visit(rig, OLD, "kept", steps=5)
    assert "old copy" not in visit(rig, ROOT, "kept")


def test_a_stray_session_bars_no_upgrade_by_standby(rig):
    def gateway(build, port, *flags):
        process = rig.spawn(build / "bin/holdfast-gateway", "--listen", endpoint(HOST, port),
                            "--dir", rig.dir / "store", "--workers", "1", *flags)
        wait_until(lambda: not process.running() or any(
            line in process.output() for line in ("serving with", "standing by")), "the gateway")
        return process

    rig.write_config()
    with rig.config_path.open("a") as config:
        config.write(f'\n[[service]]\nname = "other"\nport = {PORT + 1}\nuser = "root"\n')
    rig.start_daemon()
    wrong = gateway(OLD / "build", PORT + 1)
    rig.terminal(port=PORT + 1).exchange()
    wrong.kill()
    gateway(OLD / "build", PORT)
    rig.terminal().exchange()
    assert "standing by" in gateway(BUILD, PORT, "--standby").output()


def test_a_store_that_was_moved_after_a_rollback_is_current_at_the_next_upgrade(rig):
    daemon = rig.start_daemon()
    visit(rig, ROOT, "store")
    shutil.copytree(rig.dir / "store", rig.dir / "moved")
    daemon.kill()  # A reboot, under a release that saves no marks.
    for file in [*rig.socket_path.parent.glob("*.records"), *rig.dir.glob("*/*.marks")]:
        file.unlink()
    rig.start_daemon()
    for _ in range(2):
        visit(rig, OLD, "moved", steps=5)
    assert "copy" not in visit(rig, ROOT, "moved")
