"""A store on a file system of its own, which only the server's mount namespace has."""
import select
import shutil
import socket
from concurrent.futures import ThreadPoolExecutor

from harness import HOST, wait_until
from harness.btrfs import Btrfs
from harness.network import endpoint
from harness.rig import program
from testbed import Client


def start_without_back_end(rig, disk_size):
    rig.start_daemon()
    (rig.dir / "store").mkdir()
    (rig.dir / "store.hold").touch()
    server = rig.spawn("unshare", "--mount", "sh", "-ec",
                       f'mount -t tmpfs -o size={disk_size} none "$2"; exec "$0" "$@"',
                       program("holdfast-testbed"), endpoint(HOST), rig.dir / "store",
                       env={"FLAW": "notes its records"})
    wait_until(lambda: "serving" in server.output(), "the testbed")
    return server


def fill_backlog(rig, disk_size, record_bytes, until):
    """Gives the server once it has logged `until`, and a client with one request under way."""
    def is_held_up():
        return until in server.output() or "disk is full" in server.output()

    server = start_without_back_end(rig, disk_size)
    client = Client(rig.connect())
    while True:
        client.say("record " + "x" * record_bytes, "echo ok")
        wait_until(lambda: select.select([client.socket], [], [], 0.05)[0] or is_held_up(),
                   "an answer")
        if is_held_up():
            return server, client
        assert client.hear() == "ok"


def test_records_leave_room_for_a_reader_that_keeps_rows(rig):
    _, client = fill_backlog(rig, "24m", 50_000, "input waits")
    (rig.dir / "store.hold").unlink()
    assert client.hear() == client.ask("echo ok") == "ok"


def test_records_leave_room_for_the_batches_of_many_senders(rig):
    """A hundred senders have been seen to add over 100 MiB after the limit was reached."""
    server, _ = fill_backlog(rig, "300m", 200_000, "for the record reader")
    assert shutil.disk_usage(f"/proc/{server.pid}/root{rig.dir}/store").free > 110 << 20


def test_a_worker_outlasts_a_full_disk_that_refuses_its_mapped_pages(rig):
    disk = Btrfs(rig)
    gateway = disk.start_gateway()
    gateway.wait_for("serving with")
    terminal, workers = rig.terminal(), gateway.children()
    terminal.exchange()
    gateway.freeze()
    disk.fill_after_snapshot()
    gateway.thaw()
    terminal.send()
    wait_until(lambda: "disk is full" in gateway.output() or not gateway.running(), "news")
    disk.run("rm other; sync -f .")
    terminal.exchange()
    assert gateway.running() and gateway.children() == workers


def test_input_that_only_waits_for_the_reader_does_not_fill_the_disk(rig):
    """Together the senders have twice as much as one copy of the store has room for."""
    def send(client):
        client.socket.settimeout(120)
        client.say(*["record " + "x" * 50_000] * 40, "echo ok")
        return client.hear()

    def is_settled():
        free.append(shutil.disk_usage(f"/proc/{server.pid}/root{rig.dir}/store").free)
        return len(free) > 30 and free[-1] >= free[-30]

    server, free = start_without_back_end(rig, "100m"), []
    clients = [Client(rig.connect()) for _ in range(50)]
    assert [each.ask("echo ok") for each in clients] == ["ok"] * len(clients)
    with ThreadPoolExecutor(len(clients)) as pool:
        answers = pool.map(send, clients)
        try:
            wait_until(lambda: "record reader" in server.output() and is_settled(), "a halt", 60)
            assert "disk is full" not in server.output()
            (rig.dir / "store.hold").unlink()
            assert list(answers) == ["ok"] * len(clients)
        finally:
            server.kill()
            for each in clients:
                each.socket.shutdown(socket.SHUT_RDWR)
