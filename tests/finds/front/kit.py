"""What the cases of the front's back ends share. They run on the rig of tests/harness."""
import contextlib
import json
import socket
import sys
import threading
from pathlib import Path

TESTS = Path(__file__).resolve().parents[2]
sys.path += [str(TESTS / each) for each in ("finds/left", "finds/promises", "front")]

from case import CONTROL, comes_true, run, wait_listening  # noqa: F401
from backend_bed import HTTP, LINES, SERVER, TCP, BackendBed, Exchange  # noqa: F401


def start_front(rig, backend, **options):
    bed = BackendBed(rig, backend, listens=False, **options)
    wait_listening(rig)
    return bed


def lines_of(link):
    return link.makefile("rb")


def start_server(rig, answer, messages_of=lines_of):
    """Calls answer(link, message) on a thread for each link. Returns the list of all messages."""
    listener, seen = rig.net.host.open_socket(), []
    listener.bind(SERVER)
    listener.listen()

    def serve(link):
        with link, contextlib.suppress(OSError):
            for message in messages_of(link):
                seen.append(message)
                answer(link, message)

    def accept():
        with contextlib.suppress(OSError):
            while True:
                threading.Thread(target=serve, args=(listener.accept()[0],), daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    return seen


def posts_of(link):
    while link.recv(1, socket.MSG_PEEK):
        yield Exchange(link).body


def read_for(terminal, seconds):
    """All that comes until the terminal's connection ends, or has been silent for so long."""
    terminal.settimeout(seconds)
    got = bytearray()
    with contextlib.suppress(OSError):
        while chunk := terminal.recv(1 << 20):
            got += chunk
    return bytes(got)


def kept(rig, *options):
    """The undelivered rows' names, without their connection."""
    listed = rig.cli("store", "undelivered", rig.dir / "store", "--json", *options).stdout
    return [row["key"].split("/")[3] for row in json.loads(listed)]
