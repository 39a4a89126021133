"""A C program through kill -9, and what the shared library exports."""
import contextlib
import os
import re
import socket
import subprocess
from pathlib import Path

import pytest
from harness import HOST, PORT, expect_reset, receive, wait_until
from harness.network import endpoint
from harness.rig import program

HEADER = Path(__file__).parents[2] / "include/holdfast/holdfast.h"


@pytest.mark.parametrize("route", ["server", "stream"])
def test_a_c_echo_survives_kill_9_in_the_middle_of_lines(rig, route):
    rig.start_daemon()
    (rig.dir / "store").mkdir()
    command = program("capi-echo"), route, endpoint(HOST), rig.dir / "store"
    echo, capture = rig.spawn(*command), rig.capture()
    wait_until(lambda: rig.net.host.run("ss", "-Hltn", f"sport = {PORT}"), "the listener")
    peer = rig.connect()
    peer.sendall(b"hello\n")
    assert receive(peer, 6) == b"hello\n"
    for number in range(10):
        peer.sendall(b"line %d\nhal" % number)
        echo.kill()
        peer.sendall(b"f\n")
        echo = rig.spawn(*command)
        assert receive(peer, 12) == b"line %d\nhalf\n" % number
    capture.trace(peer).assert_only_stalled()
    peer.shutdown(socket.SHUT_WR)
    assert peer.recv(1) == b""
    assert (echo.terminate() if route == "server" else echo.wait()) == 0


def serve(rig, *keys):
    (rig.dir / "store").mkdir(exist_ok=True)
    return rig.spawn(program("capi-echo"), "server", endpoint(HOST), rig.dir / "store", *keys)


def connect_when_listening(rig):
    wait_until(lambda: rig.net.host.run("ss", "-Hltn", f"sport = {PORT}"), "the listener")
    return rig.connect()


def test_a_c_server_encrypts_its_store_and_changes_its_key(rig):
    rig.start_daemon()
    old, new = rig.dir / "old.key", rig.dir / "new.key"
    old.write_bytes(os.urandom(32))
    new.write_bytes(os.urandom(32))
    echo, peer = serve(rig, old), connect_when_listening(rig)
    peer.sendall(b"hello\ncard 4111")
    assert receive(peer, 6) == b"hello\n"
    echo.kill()
    stored = b"".join(each.read_bytes() for each in (rig.dir / "store").rglob("log-*"))
    assert b"HFSBATCH" in stored and b"card 4111" not in stored
    without_the_old = serve(rig, new)
    assert without_the_old.wait() == 1 and "key" in without_the_old.output()
    serve(rig, new, old)
    peer.sendall(b" 1111\n")
    assert receive(peer, 15) == b"card 4111 1111\n"


def test_a_c_server_keeps_to_its_memory_budget(rig):
    rig.start_daemon()
    echo, small, large = serve(rig), connect_when_listening(rig), rig.connect()
    with contextlib.suppress(ConnectionError):
        large.sendall(bytes(400_000))
        expect_reset(large)
    wait_until(lambda: "all sessions together may hold 262144" in echo.output())
    small.sendall(b"hello\n")
    assert receive(small, 6) == b"hello\n"


def test_the_library_exports_its_public_api_with_versions_and_nothing_else():
    listing = subprocess.check_output(
        ["nm", "-DC", "--defined-only", "-j", Path(program("../lib/libholdfast.so"))], text=True)
    symbols = [line for line in listing.splitlines() if not line.startswith("HOLDFAST_")]
    assert all("@HOLDFAST_" in each for each in symbols)
    headers = "".join(each.read_text() for each in HEADER.parent.glob("*.h"))
    declared = set(re.findall(r"^(?!typedef)[\w *]+ (holdfast_\w+)\(", headers, re.M))
    names = {re.split(r"[(@\[]", each)[0] for each in symbols}
    assert {each for each in names if "::" not in each} == declared
    public = " ".join(each.read_text() for each in HEADER.parent.glob("*.hpp"))
    for name in names - declared:
        assert name.startswith("holdfast::") and "Impl" not in name
        assert all(part in public for part in name.split("::")), name
