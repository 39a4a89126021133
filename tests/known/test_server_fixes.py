"""Moved stores, late routes and small disks."""
import contextlib
import sys
import time

from harness import HOST, TERMINAL, receive
from harness.network import endpoint
from harness.rig import program
from known import PROMPTLY, PYTHON, known_issue, start_python, wait_for_line

ECHO = """
import holdfast, sys
class Echo(holdfast.Handler):
    def on_input(self, connection, data):
        if data == b"r":
            connection.append_record(bytes(50_000))
        else:
            connection.set_timer(2)
        connection.send(data)
        return len(data)
    def on_timer(self, connection):
        connection.close()
    def on_records(self, records):
        return 0
options = holdfast.ServerOptions(listen="198.18.1.2:7000", directory=sys.argv[1])
sys.exit(holdfast.serve(options, Echo()))
"""


def start_on_tmpfs(rig, size, *command, env):
    """The command's last argument is the store's directory."""
    store = rig.dir / "store"
    store.mkdir()
    script = f'mount -t tmpfs -o size={size} none "$0"; exec "$@" "$0"'
    server = rig.spawn("unshare", "--mount", "sh", "-ec", script, store, *command, env=env)
    wait_for_line(server, "serving")
    return server


def test_a_request_from_the_outage_comes_before_the_timer_although_the_route_is_late(rig):
    rig.start_daemon()
    server = start_python(rig, ECHO)
    wait_for_line(server, "serving")
    peer = rig.connect()
    peer.sendall(b"a")
    receive(peer, 1)
    server.kill()
    peer.sendall(b"b")
    time.sleep(2)
    rig.net.host.ip(f"route add throw {TERMINAL}")
    wait_for_line(start_python(rig, ECHO), "serving")
    time.sleep(2)
    rig.net.host.ip(f"route del throw {TERMINAL}")
    peer.settimeout(PROMPTLY)
    assert peer.recv(1) == b"b"


def test_records_can_wait_on_a_file_system_without_a_size(rig):
    rig.start_daemon()
    start_on_tmpfs(rig, 0, sys.executable, "-uc", ECHO, env=PYTHON)
    peer = rig.connect()
    peer.settimeout(PROMPTLY)
    for _ in range(400):
        peer.sendall(b"r")
        assert peer.recv(1) == b"r"


@known_issue("AA3", "a newcomer waits for all the input that its address has kept back",
             timing=True)
def test_many_senders_leave_room_for_a_reader_that_keeps_rows(rig):
    rig.start_daemon()
    (rig.dir / "store.hold").touch()
    start_on_tmpfs(rig, "100m", program("holdfast-testbed"), endpoint(HOST),
                   env={"FLAW": "notes its records"})
    unsent = {rig.connect(): b"" for _ in range(100)}
    for peer in unsent:
        peer.setblocking(False)
    until = time.monotonic() + 3
    while time.monotonic() < until:
        for peer, left in unsent.items():
            data = left or b"record " + b"x" * 50_000 + b"\n"
            with contextlib.suppress(BlockingIOError):
                unsent[peer] = data[peer.send(data):]
        time.sleep(0.002)
    (rig.dir / "store.hold").unlink()
    newcomer = rig.connect()
    newcomer.settimeout(8)
    newcomer.sendall(b"echo k\n")
    assert newcomer.recv(1) == b"k"


@known_issue("RG2", "records that are only in a log free no room", timing=True)
def test_the_back_ends_return_frees_room_on_a_disk_that_another_file_has_filled(rig):
    rig.start_daemon()
    (rig.dir / "store.hold").touch()
    server = start_on_tmpfs(rig, "24m", program("holdfast-testbed"), endpoint(HOST), env={})
    peer = rig.connect()
    request = b"record " + b"x" * 500_000 + b"\necho k\n"
    peer.sendall(request)
    assert receive(peer, 2) == b"k\n"
    with contextlib.suppress(OSError), open(f"/proc/{server.pid}/root{rig.dir}/store/other",
                                            "wb", buffering=0) as other:
        while other.write(bytes(1 << 20)):
            pass
    peer.sendall(request)
    wait_for_line(server, "disk is full")
    (rig.dir / "store.hold").unlink()
    peer.settimeout(2 * PROMPTLY)
    assert peer.recv(1) == b"k"
