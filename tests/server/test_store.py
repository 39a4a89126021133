"""The store as an operator meets it: keys, budgets, its folders, and what a stop leaves behind."""
import contextlib
import fcntl
import os
import select
import shutil
import socket
import termios

import pytest
from harness import wait_until
from terminals import connect_all, exchange_all, survives, wait_acknowledged
from testbed import Bed


def files(rig):
    return {path: path.read_bytes() for path in (rig.dir / "store").rglob("*") if path.is_file()}


def on_disk(rig, text):
    return any(text in data for data in files(rig).values())


def make_key(rig, name):
    (rig.dir / name).write_bytes(os.urandom(32))
    return str(rig.dir / name)


def start(rig, *extra, **options):
    gateway = rig.start_gateway(*extra, **options)
    wait_until(lambda: "serving with" in gateway.output())
    return gateway


def kill(gateway):
    """Waits for the workers too, since the kernel notes a worker's death in its store's lease."""
    workers = [os.pidfd_open(pid) for pid in gateway.children()]
    gateway.kill()
    for worker in workers:
        assert select.select([worker], [], [], 20)[0]
        os.close(worker)


def refused(rig, *extra, **options):
    before = files(rig)
    gateway = rig.start_gateway(*extra, wait=False, **options)
    assert gateway.wait() == 1
    assert files(rig) == before
    return gateway.output()


def send_most_of_a_frame(terminal):
    frame = terminal.frame(size=3000)
    terminal.socket.sendall(frame[:-1])
    wait_acknowledged(terminal)
    return frame[100:130], frame[-1:]


def is_settled(connection):
    """Whether it has been reset, or all that it sent has been acknowledged."""
    closed = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1) == b"\x07"
    return closed or fcntl.ioctl(connection, termios.TIOCOUTQ, bytes(4)) == bytes(4)


def test_sessions_live_through_getting_a_key_and_changing_it(rig):
    rig.start_daemon()
    first, second = make_key(rig, "first"), make_key(rig, "second")
    gateway = start(rig, "--state-bytes", "4096")
    terminals = connect_all(rig, 6)
    secret, rest = send_most_of_a_frame(terminals[0])
    kill(gateway)
    assert on_disk(rig, secret)

    assert "is not encrypted" in refused(rig, "--store-key", first)
    gateway = start(rig, "--store-key", first, "--encrypt-clear-store")
    exchange_all(terminals[1:])
    assert gateway.terminate() == 0
    assert not on_disk(rig, secret) and not on_disk(rig, b"." * 100)
    assert "no key was given" in refused(rig, workers=3)
    assert "give the old one too" in refused(rig, "--store-key", second)

    gateway = start(rig, "--store-key", second, "--old-store-key", first)
    exchange_all(terminals[1:])
    assert gateway.terminate() == 0
    start(rig, "--store-key", second)
    terminals[0].socket.sendall(rest)
    exchange_all(terminals)


@pytest.mark.parametrize("flag", ["--standby", "--take-over", "--dry-run"])
def test_successor_without_the_key_leaves_the_old_one_serving(rig, flag):
    rig.start_daemon()
    old = start(rig, "--store-key", make_key(rig, "key"))
    terminals = connect_all(rig, 6)
    new = rig.start_gateway(flag, wait=False)
    assert new.wait() == 1 and "no key was given" in new.output()
    exchange_all(terminals)
    assert old.running() and "worker" not in old.output().replace("workers", "")


def test_key_file_of_another_size_is_refused(rig):
    (rig.dir / "key").write_text("ab" * 32)
    assert "exactly 32 raw bytes" in refused(rig, "--store-key", str(rig.dir / "key"))


def test_clean_stop_leaves_no_request_and_no_reply_on_the_disk(rig):
    rig.start_daemon()
    gateway = start(rig)
    terminal, = connect_all(rig, 1)
    secret, rest = send_most_of_a_frame(terminal)
    terminal.socket.sendall(rest)
    reply = terminal.socket.recv(16)
    terminal.socket.sendall(b"\0")  # This carries the acknowledgment of the reply.
    wait_acknowledged(terminal)
    assert on_disk(rig, secret) and on_disk(rig, reply)
    assert gateway.terminate() == 0
    assert not on_disk(rig, secret) and not on_disk(rig, reply)


def test_dry_run_of_a_directory_without_a_store_fails(rig):
    rig.start_daemon()
    assert "has no store" in refused(rig, "--dry-run")


def test_copy_of_a_store_among_the_stores_is_named(rig):
    rig.start_daemon()
    gateway = start(rig)
    terminals = connect_all(rig, 6)
    kill(gateway)
    copy = shutil.copytree(rig.dir / "store/store-0", rig.dir / "store/store-20270106")
    for flags in ([], ["--dry-run"]):
        assert "store-20270106 are copies of one store" in refused(rig, *flags)
    shutil.rmtree(copy)
    start(rig)
    exchange_all(terminals)


def test_store_of_a_single_server_is_named_and_can_be_moved_into_place(rig):
    rig.start_daemon()
    gateway = start(rig, workers=1)
    terminals = connect_all(rig, 3)
    kill(gateway)
    (rig.dir / "store").rename(rig.dir / "parent")
    (rig.dir / "parent/store-0").rename(rig.dir / "store")
    assert "is the store of a single Server" in refused(rig)
    assert "is the store of a single Server" in refused(rig, "--dry-run")
    (rig.dir / "store").rename(rig.dir / "parent/store-0")
    start(rig, store="parent")
    exchange_all(terminals)


def test_two_takeovers_at_once_leave_one_gateway(rig):
    rig.start_daemon()
    gateways = [start(rig)]
    terminals = connect_all(rig, 6)
    (rig.dir / "store/store-0/lost+found").mkdir()
    for _ in range(3):
        gateways += [rig.start_gateway("--take-over", wait=False) for _ in range(2)]
        wait_until(lambda: sum(each.running() for each in gateways) <= 1)
        exchange_all(terminals)


def test_past_the_memory_budget_the_largest_sessions_are_reset(rig):
    rig.start_daemon()
    gateway = start(rig, "--max-memory", "2MiB", workers=1)
    small = connect_all(rig, 10)
    _, rest = send_most_of_a_frame(small[0])
    large = connect_all(rig, 10)
    unsent = []
    for terminal in large:
        frame = terminal.frame(size=500_000)
        unsent.append(frame[-1:])
        with contextlib.suppress(ConnectionError):
            terminal.socket.sendall(frame[:-1])
        wait_until(lambda: is_settled(terminal.socket))
    small[0].socket.sendall(rest)
    exchange_all(small)
    wait_until(lambda: "all sessions together may hold 2097152" in gateway.output())
    for terminal, last in zip(large, unsent):
        with contextlib.suppress(ConnectionError):
            terminal.socket.sendall(last)
    assert sum(map(survives, large)) in (3, 4)


def test_near_the_disk_budget_the_largest_sender_waits_and_the_others_are_served(rig):
    bed = Bed(rig)
    (rig.dir / "store.hold").touch()
    heavy, light = bed.client(), bed.client()
    heavy.socket.settimeout(1)
    with pytest.raises(TimeoutError):
        for _ in range(1000):
            heavy.ask("record " + "x" * 10_000, "count")
    assert "the largest senders wait" in bed.process.output()
    assert [light.ask("record small", "count") for _ in range(3)] == ["1", "2", "3"]
    (rig.dir / "store.hold").unlink()
    wait_until(lambda: "input goes on" in bed.process.output())
