"""The setting reaches the library from Python, and so from C, and from the front's file."""
import sys
from pathlib import Path

import pytest
from harness import HOST, PORT, TERMINAL, wait_until
from harness.rig import program
from proxy_bed import hear, sessions, text_header

NAMED = "198.18.7.9:40001"
HEADER = text_header("198.18.7.9")
START = f"""
import holdfast, select
ADDRESS, BALANCERS = "{HOST}:{PORT}", ["{TERMINAL}"]

def accept():
    global owner
    owner = holdfast.Owner("gateway", 1, without_versions=True, balancers=BALANCERS)
    listener = owner.listen(ADDRESS)
    select.select([listener], [], [])
    return owner.accept(listener)[0]
"""
PROGRAMS = {
    "steps": """
steps = holdfast.Steps(holdfast.ServerOptions(
    listen=ADDRESS, directory="store", balancers=BALANCERS,
    framing=holdfast.Framing.delimiter(b"\\n")))
step = steps.next()
print(steps.peer(step.connection))
""",
    "stream": """
stream = holdfast.Stream(accept())
while stream.handshaking:
    select.select([stream.event_fd()], [], [])
    stream.pump()
print(stream.ticket.peer)
""",
    "session": """
session, data = accept(), b""
while session.ticket.awaits_header:
    select.select([session], [], [])
    data += session.read(1)
    size = session.take_header(data)
print(session.ticket.peer if size == len(data) else size)
"""}


def connect(rig):
    wait_until(lambda: rig.net.host.run("ss", "-Hltn", f"sport = {PORT}"), "the listener")
    peer = rig.connect()
    peer.sendall(HEADER)
    return peer


@pytest.mark.parametrize("interface", PROGRAMS)
def test_python_sees_the_terminal(rig, interface):
    rig.start_daemon()
    code = START + PROGRAMS[interface] + "select.select([], [], [])"
    python = rig.spawn(sys.executable, "-uc", code, cwd=rig.dir,
                       env={"PYTHONPATH": str(Path(__file__).parents[2] / "python"),
                            "LD_LIBRARY_PATH": program("../lib")})
    connect(rig)
    python.wait_for(NAMED)
    assert [each["peer"] for each in sessions(rig)] == [NAMED]


def start_front(rig, balancer):
    (rig.dir / "front.toml").write_text(f"""
        listen = "{HOST}:{PORT}"
        balancers = ["{balancer}"]
        framing = {{ delimiter = "\\n" }}
        store.directory = "store"
        backend.tcp = "127.0.0.1:8000"\n""")
    return rig.spawn(program("holdfast-front"), "--config", rig.dir / "front.toml")


def test_the_front_gives_its_back_end_no_header(rig):
    rig.start_daemon()
    server = rig.net.host.open_socket()
    server.settimeout(20)
    server.bind(("127.0.0.1", 8000))
    server.listen()
    start_front(rig, TERMINAL)
    connect(rig).sendall(b"pay\n")
    with server.accept()[0] as link:
        assert hear(link) == "pay"
    assert [each["peer"] for each in sessions(rig)] == [NAMED]


def test_the_front_refuses_a_bad_subnet(rig):
    front = start_front(rig, "198.18.0.2/24")
    assert front.wait() != 0
    assert "balancers" in front.output() and "has host bits set" in front.output()
