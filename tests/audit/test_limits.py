"""Limits and failures that the manual states, at and just past each."""
import contextlib
import pwd
import sys
import tempfile
import time
from pathlib import Path

import pytest
from harness.network import HOST, PORT
from harness.process import wait_until

from audit.peer import Peer
from audit.world import BUILD, World

MIB = 1 << 20


def run_python(world, name, *arguments):
    """On the host, with this build's package."""
    return world.spawn(world.network.host, name, "env", f"LD_LIBRARY_PATH={BUILD}/lib",
                       sys.executable, *arguments)


class Client:
    def __init__(self, world):
        self.world = world
        self.restart_server()
        wait_until(world.is_listening, "the listener")
        self.link = world.network.terminal.open_socket()
        self.link.settimeout(60)
        self.link.connect((HOST, PORT))
        self.lines = self.link.makefile("rb")

    def restart_server(self, *flags):
        world = self.world
        world.gateway.kill()
        world.gateway = run_python(world, "limits", "-m", "audit.limits_server", f"{HOST}:{PORT}",
                                   str(world.folder / "limits"), *flags)

    def ask(self, what, size):
        self.link.sendall(f"{what} {size}\n".encode())
        return self.lines.readline().decode().strip()

    def delivered(self):
        path = self.world.folder / "limits/delivered"
        return path.read_text().split() if path.exists() else []


@pytest.fixture
def client(patient_world):
    """Its new store takes the place of the world's gateway's."""
    store = patient_world.folder / "limits/store"
    store.mkdir(mode=0o700, parents=True)
    (store / "accept-loss").touch()
    return Client(patient_world)


def test_the_largest_state_survives_and_a_larger_one_changes_nothing(client):
    assert client.ask("state", MIB) == f"kept {MIB}"
    assert client.ask("state", MIB + 1) == "refused"
    client.restart_server()
    assert client.ask("nothing", 0) == f"kept {MIB}"


def test_the_largest_record_is_delivered_and_a_larger_one_refused(client):
    assert client.ask("record", 64 * MIB + 1) == "refused"
    assert client.ask("record", 64 * MIB) == "kept 0"
    assert wait_until(client.delivered) == [str(64 * MIB)]


def test_output_past_the_limit_is_refused_whole(client):
    assert client.ask("output", 256 * MIB + 1) == "refused"


def test_a_reader_that_throws_loses_neither_record_nor_session(client):
    (client.world.folder / "limits/fail once").touch()
    assert client.ask("record", 5) == "kept 0"
    assert wait_until(client.delivered) == ["5"]
    assert not (client.world.folder / "limits/fail once").exists()
    assert client.ask("nothing", 0) == "kept 0"


def test_a_start_that_throws_loses_no_session(client):
    assert client.ask("state", 5) == "kept 5"
    (client.world.folder / "limits/fail to start").touch()
    client.restart_server()
    wait_until(lambda: "as ordered" in client.world.gateway.output())
    client.restart_server()
    assert client.ask("nothing", 0) == "kept 5"


def test_a_posted_task_that_throws_ends_its_loop_and_no_session(client):
    assert client.ask("state", 5) == "kept 5"
    client.restart_server("--one-loop")
    client.link.sendall(b"post 0\n")
    assert client.world.gateway.wait() == 1 and "as posted" in client.world.gateway.output()
    client.restart_server()
    assert client.lines.readline() == b"kept 5\n"
    assert client.ask("nothing", 0) == "kept 5"


@pytest.mark.parametrize("size", [70_000, 140_000])
def test_a_timer_that_finds_no_room_after_a_restart_is_followed_by_on_drain(client, size):
    client.link.settimeout(10)
    client.link.sendall(f"output {size}\nlater 500\n".encode())
    assert client.lines.read(size + 14).endswith(b"kept 0\nkept 0\n")
    client.world.gateway.kill()
    time.sleep(0.5)
    client.restart_server()
    assert client.lines.readline() == b"it is time\n"


def test_input_that_is_never_consumed_resets_its_session_past_the_limit(client):
    client.link.sendall(b" " * (16 * MIB - 100))
    assert client.ask("nothing", 0) == "kept 0"
    with pytest.raises(ConnectionError):
        client.link.sendall(b" " * (17 * MIB))
        client.lines.readline()


CROWD = """
import holdfast, os, signal, sys
os.setuid(int(sys.argv[1]))
owners = []
try:
    for service in sys.argv[2:]:
        for store in range(1, 513):
            owners.append(holdfast.Owner(service, store))
except holdfast.Error as error:
    print(len(owners), error.status.name, flush=True)
else:
    print(len(owners), "all", flush=True)
signal.pause()
"""


def open_owners(world, user, *services):
    """As many as it is given, up to 512 for each service. They stay open."""
    crowd = run_python(world, f"crowd-{user}", "-c", CROWD, str(user), *services)
    count, end = wait_until(crowd.output, "the crowd", 120).split()
    return int(count), end


@pytest.fixture
def crowded():
    """A world that other users can reach, with a session that must outlast the test."""
    with tempfile.TemporaryDirectory() as folder, contextlib.closing(World(Path(folder))) as world:
        world.folder.chmod(0o755)
        world.start()
        peer = Peer(world)
        wait_until(lambda: world.holdfast("status", "--json").stdout.count("store_id")
                   == world.workers)
        yield world
        peer.exchange()


def add_services(world, users):
    with (world.folder / "holdfast.toml").open("a") as file:
        for n, user in enumerate(users):
            file.write(f'[[service]]\nname = "s{n}"\nport = {8000 + n}\nuser = "{user.pw_name}"\n')
    assert world.holdfast("reload").returncode == 0


def test_the_owner_past_a_services_limit_is_refused(crowded):
    assert open_owners(crowded, 0, "gateway") == (512 - crowded.workers, "TABLE_FULL")


def test_the_connection_past_a_users_limit_is_refused(crowded):
    user = pwd.getpwnam("nobody")
    add_services(crowded, [user, user])
    assert open_owners(crowded, user.pw_uid, "s0", "s1") == (600, "TABLE_FULL")
    assert crowded.holdfast("status").returncode == 0


def test_the_owner_past_the_hosts_limit_is_refused(crowded):
    users = [user for user in pwd.getpwall() if user.pw_uid][:8]
    add_services(crowded, users)
    opened = [open_owners(crowded, user.pw_uid, f"s{n}") for n, user in enumerate(users)]
    assert opened == [(512, "all")] * 7 + [(512 - crowded.workers, "TABLE_FULL")]
