"""`holdfast store`, beside a running server and without one."""
import json
import shutil
import subprocess
from typing import Any

import pytest
from harness import HOST, Process, Rig
from harness.network import endpoint
from harness.rig import program

UNDELIVERED = "holdfast/undelivered/"


def listed(rig: Rig, command: str, *more: Any) -> Any:
    return json.loads(rig.cli("store", command, rig.dir / "store", "--json", *more).stdout)


def start_testbed(rig: Rig) -> Process:
    testbed = rig.spawn(program("holdfast-testbed"), endpoint(HOST), rig.dir / "store")
    testbed.wait_for("serving")
    return testbed


def test_it_lists_what_waits_and_settles_messages(rig: Rig) -> None:
    rig.start_daemon()
    (rig.dir / "store.hold").touch()
    testbed = start_testbed(rig)
    peer = rig.connect()
    lines = peer.makefile("r")
    peer.sendall(b"record card \x1b[2J\x9b\\\nkeep a\x07\nkeep b\nid\n")
    session = f"{int(lines.readline()):016x}"

    assert [each["id"] for each in listed(rig, "sessions")] == [session]
    [record] = listed(rig, "records", "--payload")
    assert record["session"] == session
    assert bytes.fromhex(record["value_hex"]) == b"card \x1b[2J\x9b\\"
    assert "card" not in rig.cli("store", "records", rig.dir / "store").stdout
    shown = rig.cli("store", "records", rig.dir / "store", "--payload").stdout
    assert shown.endswith("card \\x1b[2J\\x9b\\x5c\n")
    keys = [each["key"] for each in listed(rig, "undelivered")]
    assert keys == [UNDELIVERED + "a\\x07", UNDELIVERED + "b"]
    assert listed(rig, "rows", "--prefix", "other") == []

    assert [each["state"] for each in listed(rig, "settle", keys[0])] == ["settled"]
    assert [each["key"] for each in listed(rig, "undelivered")] == keys[1:]
    again = rig.cli("store", "settle", rig.dir / "store", keys[0], check=False)
    assert again.returncode == 1 and "no undelivered message has the key" in again.stderr
    testbed.kill()
    assert [each["state"] for each in listed(rig, "settle", keys[1])] == ["requested"]
    start_testbed(rig)
    peer.sendall(b"echo back\n")
    assert lines.readline() == "back\n"
    assert listed(rig, "undelivered") == []


def test_it_verifies_each_copy_with_the_key(rig: Rig) -> None:
    rig.start_daemon()
    (rig.dir / "key").write_bytes(bytes(range(32)))
    key = ["--store-key", str(rig.dir / "key")]
    gateway = rig.start_gateway(*key, "--state-bytes", "4096", workers=1)
    terminal = rig.terminal()
    terminal.exchange()

    def verify() -> tuple[int, str]:
        done = rig.cli("store", "verify", rig.dir / "store", "--json", *key, check=False)
        return done.returncode, json.loads(done.stdout)[0]["state"]

    assert verify() == (0, "sound")
    keyless = rig.cli("store", "sessions", rig.dir / "store", check=False)
    assert keyless.returncode == 1 and "no key was given" in keyless.stderr
    assert gateway.terminate() == 0
    for copy, state in (("store-0/mirror", "repairable"), ("store-0", "damaged")):
        (rig.dir / "store" / copy / "pieces").write_bytes(b"")
        assert verify() == (1, state)
        for listing in ("sessions", "rows", "undelivered"):
            done = rig.cli("store", listing, rig.dir / "store", *key, check=False)
            assert done.returncode == ("it is damaged" in done.stderr) == (state == "damaged")


@pytest.mark.parametrize("link", ["store-0/lease", "store-0"])
def test_root_settles_nothing_through_a_link_of_the_stores_user(rig: Rig, link: str) -> None:
    rig.start_daemon()
    testbed = start_testbed(rig)
    peer = rig.connect()
    peer.sendall(b"keep a\nid\n")
    assert peer.makefile("r").readline()
    assert testbed.terminate() == 0
    store, private = rig.dir / "store", rig.dir / "private"
    shutil.copytree(store, private)
    (store / link).rename(rig.dir / "replaced")
    (store / link).symlink_to(private / link)
    subprocess.run(["chown", "-hR", "nobody", store], check=True)

    def files() -> dict[str, bytes]:
        return {str(path): path.read_bytes() for path in private.rglob("*") if path.is_file()}

    before = files()
    settled = rig.cli("store", "settle", store, UNDELIVERED + "a", check=False)
    assert files() == before
    assert "denied" in settled.stderr if link == "store-0" else "requested" in settled.stdout
