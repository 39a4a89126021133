"""Single statements of the manual, checked through the gateway and the command alone."""
import json
import os
import select
import socket
import struct
import time

import pytest
from harness.process import wait_until

from audit.frames import reply_words
from audit.peer import Peer


def query(world, command):
    return json.loads(world.holdfast(command, "--json").stdout)


def restart_gateway(world):
    world.gateway.kill()
    world.start_gateway()


def store_files(world):
    return [path for path in world.store.rglob("*") if path.is_file()]


def test_an_unclaimed_session_is_reset_and_the_reason_is_kept(world):
    peer = Peer(world)
    killed = time.monotonic()
    world.gateway.kill()
    peer.assert_reset()
    assert time.monotonic() - killed >= 7
    wait_until(lambda: query(world, "resets"))
    world.daemon.kill()
    world.start_daemon()
    assert [each["reason"] for each in query(world, "resets")] == ["hold_expired"]


def test_a_session_is_held_while_the_daemon_is_away_and_reset_after_its_return(world):
    peer = Peer(world)
    world.daemon.kill()
    world.gateway.kill()
    peer.ask()
    assert not select.select([peer.link], [], [], world.hold_seconds + 2)[0]
    assert peer.window() == 0
    world.start_daemon()
    peer.link.settimeout(world.hold_seconds + 2)
    peer.assert_reset()


@pytest.mark.parametrize("then", ["", "reload", "daemon"])
def test_hold_puts_off_the_deadline(world, then):
    peer = Peer(world)
    world.gateway.kill()
    wait_until(lambda: query(world, "status")["services"][0]["held"])
    assert world.holdfast("hold", "--seconds", "600").returncode == 0
    if then == "reload":
        world.configure(max_sessions=1000)
        assert world.holdfast("reload").returncode == 0
    elif then == "daemon":
        world.daemon.kill()
        world.start_daemon()
    peer.ask()
    time.sleep(11)
    world.start_gateway()
    peer.answer()


def test_traffic_and_accepts_go_on_without_the_daemon(world):
    old = Peer(world)
    world.daemon.kill()
    new = Peer(world)
    old.exchange()
    restart_gateway(world)
    world.start_daemon()
    old.exchange()
    new.exchange()


def test_a_bad_file_is_refused_and_nothing_is_lost(world):
    peer = Peer(world)
    with (world.folder / "holdfast.toml").open("a") as file:
        file.write("colour = 1\n")
    refusal = world.holdfast("reload")
    assert refusal.returncode == 1 and "colour" in refusal.stderr
    restart_gateway(world)
    peer.exchange()


def test_drain_protects_old_sessions_only(world):
    old = Peer(world)
    with (world.folder / "holdfast.toml").open("a") as file:
        file.write("drain = true\n")
    assert world.holdfast("reload").returncode == 0
    new = Peer(world)
    assert sorted(each["state"] for each in query(world, "sessions")) == ["live", "unprotected"]
    restart_gateway(world)
    old.exchange()
    with pytest.raises((OSError, struct.error)):
        new.exchange()


def test_a_full_table_refuses_and_evicts_nobody(world):
    world.configure(max_sessions=16)
    assert world.holdfast("reload").returncode == 0
    peers = []
    with pytest.raises(ConnectionError):
        for _ in range(17):
            peers.append(Peer(world))
    assert len(peers) >= 15  # The daemon's self-test may still have an entry.
    restart_gateway(world)
    for peer in peers:
        peer.exchange()


def test_detach_refuses_until_told_to_reset(world):
    peer = Peer(world)
    assert world.holdfast("detach").returncode == 1
    peer.exchange()
    assert world.holdfast("detach", "--reset").returncode == 0
    peer.assert_reset()


@pytest.mark.parametrize("flags, status", [([], 1), (["--dry-run"], 0)])
def test_a_second_gateway_leaves_the_first_alone(world, flags, status):
    peer = Peer(world)
    world.start_gateway(*flags)
    assert world.gateway.wait() == status
    peer.exchange()
    assert query(world, "status")["services"][0]["recoveries"] == 0


@pytest.mark.parametrize("then", ["", "kill", "take over"])
def test_used_input_is_private_and_leaves_the_disk(world, then):
    secret, peer = os.urandom(32), Peer(world)
    peer.exchange(secret * 100)
    # Until then, another worker may be renaming the files of its new store.
    wait_until(lambda: "serving with" in world.gateway.output())
    assert any(secret in path.read_bytes() for path in store_files(world))
    assert {path.stat().st_mode & 0o077 for path in store_files(world)} == {0}
    if then == "kill":
        restart_gateway(world)
    elif then:
        world.start_gateway("--take-over")
    peer.exchange()

    def is_gone():
        try:
            return not any(secret in path.read_bytes() for path in store_files(world))
        except FileNotFoundError:  # A takeover is moving the files. Look again.
            return False

    wait_until(is_gone)


def test_a_reply_of_many_gigabytes_is_exact_through_faults(world):
    """Each fault lands just short of a GiB. Samples suffice, as every word gives its offset."""
    peer, piece = Peer(world), bytearray(1 << 20)
    peer.ask(reply=16 + 4200 * len(piece))
    nonce = peer.answer()
    peer.link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 20)
    for index in range(4200):
        if index % 1024 == 1022:
            world.gateway.kill()
            assert world.holdfast("drop-state", "--yes").returncode == 0
            world.start_gateway()
        assert peer.replies.readinto(piece) == len(piece)
        assert piece[:64] == reply_words(nonce + (index << 17) * 0x9E3779B97F4A7C15, 64)
    peer.exchange()
