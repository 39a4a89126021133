"""The server layer, from Python."""
import contextlib
import dataclasses
import json
import os
import shutil
import signal
import socket
import sys
from pathlib import Path

import holdfast
import pytest
from harness import PORT, expect_reset, receive, wait_until

GATEWAY = "198.18.1.2:7000"


def start(host, how, *more, **options):
    counter = host.spawn(sys.executable, Path(__file__).with_name("counter.py"), how, GATEWAY,
                         host.dir / "store", *map(json.dumps, more), **options)
    wait_until(lambda: host.net.host.run("ss", "-Hltn", f"sport = {PORT}"), "the listener")
    return counter


def ask(peer, request, reply):
    peer.sendall(request)
    assert receive(peer, len(reply)) == reply


@pytest.mark.parametrize("how", ["run", "serve"])
def test_state_and_half_a_line_survive_kill_9(host, how):
    counter, peer = start(host, how), host.connect()
    ask(peer, b"a\nb", b"1 a\n")
    counter.kill()
    options = holdfast.ServerOptions(listen=GATEWAY, directory=host.dir / "store")
    assert holdfast.dry_run(options).resumable == 1
    counter = start(host, how)
    ask(peer, b"c\n", b"2 bc\n")
    ask(peer, b"timer\n", b"tick\n")
    peer.shutdown(socket.SHUT_WR)
    assert peer.recv(1) == b""
    wait_until(lambda: "record bc\n" in counter.output() and "closed FINISHED" in counter.output())
    assert how == "serve" or "posted" in counter.output()


@pytest.mark.parametrize("how", ["run", "serve"])
def test_a_deleted_store_comes_back_from_its_mirror(host, how):
    mirror = {"mirror": str(host.dir / "twin")}
    counter, peer = start(host, how, mirror), host.connect()
    ask(peer, b"a\nb", b"1 a\n")
    counter.kill()
    shutil.rmtree(host.dir / "store")
    start(host, how, mirror)
    ask(peer, b"c\n", b"2 bc\n")


def test_the_store_is_encrypted_and_its_key_can_be_changed(host):
    old, new, store = host.dir / "old.key", host.dir / "new.key", host.dir / "store"
    old.write_bytes(os.urandom(32))
    new.write_bytes(os.urandom(32))
    counter, peer = start(host, "run", {"store_key": str(old)}), host.connect()
    ask(peer, b"a\ncard 4111", b"1 a\n")
    counter.kill()
    stored = b"".join(each.read_bytes() for each in store.rglob("log-*"))
    assert b"HFSBATCH" in stored and b"card 4111" not in stored
    options = holdfast.ServerOptions(listen=GATEWAY, directory=store, store_key=new)
    with pytest.raises(holdfast.Error, match="key"):
        holdfast.dry_run(options)
    assert holdfast.dry_run(dataclasses.replace(options, old_store_keys=[old])).resumable == 1
    start(host, "run", {"store_key": str(new), "old_store_keys": [str(old)]})
    ask(peer, b" 1111\n", b"2 card 4111 1111\n")


def test_a_file_that_is_no_key_is_refused(tmp_path):
    (tmp_path / "key").write_bytes(bytes(31))
    with pytest.raises(holdfast.Error, match="exactly 32 raw bytes"):
        holdfast.dry_run(holdfast.ServerOptions(directory=tmp_path, store_key=tmp_path / "key"))


def test_past_max_memory_the_largest_session_is_reset(host):
    counter = start(host, "run", {"max_memory": 1 << 18})
    small, large = host.connect(), host.connect()
    with contextlib.suppress(ConnectionError):
        large.sendall(bytes(400_000))
        expect_reset(large)
    wait_until(lambda: "all sessions together may hold 262144" in counter.output())
    ask(small, b"a\n", b"1 a\n")


def test_a_socket_option_that_cannot_work_is_refused(tmp_path):
    class Idle(holdfast.Handler):
        def on_input(self, connection, data):
            return 0

    options = holdfast.ServerOptions(listen=GATEWAY, directory=tmp_path,
                                     socket_options=[(socket.IPPROTO_IP, socket.IP_TTL, 256)])
    with pytest.raises(holdfast.Error, match="cannot be 256"):
        holdfast.Server(options, Idle())


@pytest.mark.parametrize("request_, complaint", [(b"raise\n", "asked to"), (b"forget\n", "None")])
def test_a_failing_callback_costs_only_its_own_session(host, request_, complaint):
    counter, good, bad = start(host, "run"), host.connect(), host.connect()
    bad.sendall(request_)
    expect_reset(bad)
    ask(good, b"a\n", b"1 a\n")
    assert complaint in counter.output()


def test_an_interrupt_holds_the_sessions(host):
    default = {"preexec_fn": lambda: signal.signal(signal.SIGINT, signal.SIG_DFL)}
    counter, peer = start(host, "run", **default), host.connect()
    ask(peer, b"a\n", b"1 a\n")
    counter.signal_group(signal.SIGINT)
    counter.wait()
    assert "KeyboardInterrupt" in counter.output()
    start(host, "run")
    ask(peer, b"b\n", b"2 b\n")
