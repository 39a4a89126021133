"""With the table lost, some stale stores look current on the wire. The witness refuses them."""
import os
import socket
import struct
import time
from pathlib import Path

import pytest
from harness import LEGACY, PuppetError, Stage, pattern, wait_until
from harness.rig import program


def folder(rig):
    return rig.dir / "state/marks/gateway"


def witness_files(rig):
    return sorted(folder(rig).glob("*.witness"))


def at(read, written):
    return {"input": read, "output_begin": 0, "output_end": written}


class Case:
    """A scripted peer that has exchanged 100 bytes each way."""

    def __init__(self, rig, witnessed=True):
        link = rig.link()
        self.rig, self.stage = rig, Stage(rig, ask_for_sack=False)
        self.peer, self.session = self.stage.script(link, LEGACY)
        self.read = 0
        self.request(100)
        self.session.write(pattern(0, 100))
        self.peer.expect_stream(pattern(0, 100))
        for file in [] if witnessed else witness_files(rig):
            file.unlink()  # As a power cut may.

    def request(self, count):
        self.peer.send(pattern(self.read, self.read + count), flags="P.")
        self.read += len(self.session.read(count))
        self.session.commit(self.read)
        self.peer.expect(ack=self.read)

    def disaster(self, position):
        self.stage.crash()
        self.rig.drop_state()
        self.session = self.stage.replace(self.session, **position)

    def repeat_until_output(self, **segment):
        """The peer says only this, until the session takes that for proof."""
        self.session.write(b"?" * 300)
        self.peer.listen(0)

        def sends_data():
            self.peer.send(**segment)
            return any(each.length for each in self.peer.listen(0.5))

        wait_until(sends_data)


def output_beyond_a_hole(case):
    case.peer.attentive = False
    case.session.write(pattern(100, 200))
    case.peer.expect(seq=100, length=100)  # Lost.
    case.session.write(pattern(200, 300))  # The peer may keep it, and its ACK stays at 100.
    case.disaster(at(100, 200))
    case.repeat_until_output()


def output_added_to_the_old_store(case):
    case.peer.attentive = False
    case.disaster(at(100, 50))
    case.session.write(b"?" * 100)
    case.disaster(at(100, 150))
    case.repeat_until_output()


def keep_alives_over_one_lost_byte(case):
    case.request(1)
    case.peer.attentive = False
    case.disaster(at(100, 100))
    case.repeat_until_output(seq=100)


def a_segment_that_was_long_delayed(case):
    case.request(50)
    case.peer.attentive = False
    case.disaster(at(100, 100))
    case.repeat_until_output(seq=100)  # An ACK from before the request, and a copy of it.


BLIND_SPOTS = [output_beyond_a_hole, output_added_to_the_old_store, keep_alives_over_one_lost_byte,
               a_segment_that_was_long_delayed]


@pytest.mark.parametrize("blind_spot", BLIND_SPOTS)
def test_a_store_that_the_wire_cannot_refute_is_reset(rig, blind_spot):
    case = Case(rig)
    with pytest.raises(PuppetError, match="^unproven"):
        blind_spot(case)
    case.peer.attentive = True
    wait_until(lambda: case.peer.was_reset, "the reset")
    assert b"?" not in case.peer.stream


@pytest.mark.parametrize("blind_spot", BLIND_SPOTS)
def test_only_the_witness_refutes_them(rig, blind_spot):
    """Shows that the test above stages what it says."""
    case = Case(rig, witnessed=False)
    blind_spot(case)
    assert case.session.end_reason() is None


def assert_witnessed(rig, ticket, read, written, **flags):
    """Once the table is lost, exactly this position is the least that can be rebuilt."""
    rig.drop_state()
    judge = rig.start_puppet(listen=None, store_id=99)
    assert judge.dry_run(ticket, **at(read, written), **flags) is None
    assert judge.dry_run(ticket, **at(read - 1, written), **flags) == "unproven"
    assert judge.dry_run(ticket, **at(read, written - 1), **flags) == "unproven"
    return judge


def test_output_on_the_raw_descriptor_is_witnessed_once_declared(rig):
    case = Case(rig)
    case.peer.attentive = False
    case.stage.app.call("write_raw", session=case.session._handle, data=b"push".hex(), end=104)
    case.stage.crash()
    assert_witnessed(rig, case.session.ticket, 100, 104)


def test_a_write_after_output_on_the_raw_descriptor_is_witnessed(rig):
    case = Case(rig)
    case.peer.attentive = False
    case.stage.app.call("write_raw", session=case.session._handle, data=b"push".hex(), end=106)
    case.session.write(b"more")
    case.stage.crash()
    assert_witnessed(rig, case.session.ticket, 100, 108)


def test_output_that_a_full_socket_refused_is_not_held_against_the_store(rig):
    case = Case(rig)
    case.peer.room_until, written = 100, 100
    while count := case.stage.app.call("write", session=case.session._handle, data="00" * 50_000):
        written += count
    case.stage.crash()
    assert_witnessed(rig, case.session.ticket, 100, written)


def test_both_fins_are_witnessed(rig):
    case = Case(rig)
    case.peer.attentive = False
    case.peer.send(flags="F.")
    assert case.session.read(1) == b""
    case.session.commit(100, input_ended=True)
    case.session.end_output()
    case.stage.crash()
    ticket = case.session.ticket
    judge = assert_witnessed(rig, ticket, 100, 100, input_ended=True, output_ended=True)
    for flag in ("input_ended", "output_ended"):
        assert judge.dry_run(ticket, **at(100, 100), **{flag: True}) == "unproven"


def test_presenting_a_store_counts_as_its_commit(rig):
    case = Case(rig)
    case.peer.send(pattern(100, 150))
    case.session.read(50)
    case.stage.replace(case.session, **at(150, 100))
    case.stage.crash()
    assert_witnessed(rig, case.session.ticket, 150, 100)


def test_a_session_that_crashed_alone_keeps_its_slot(rig):
    case = Case(rig)
    case.session.drop()
    case.stage.open().exchange()
    case.stage.crash()
    assert_witnessed(rig, case.session.ticket, 100, 100)


def test_a_fenced_predecessor_and_its_child_spoil_nothing(rig):
    case = Case(rig)
    old, ticket, stale = case.stage.app, case.session.ticket, case.session
    old.fork()
    old.process.freeze()
    new = rig.start_puppet(listen=None, if_taken="take_over")
    case.session = new.resume(ticket, **at(100, 100))
    case.peer.expect_open_window()
    case.request(50)
    old.process.thaw()
    wait_until(lambda: old.state()["fenced"])
    stale.abort()
    new.kill()
    assert_witnessed(rig, ticket, 150, 100)


def test_a_crash_loop_leaves_one_archive_that_goes_with_its_sessions(rig):
    stage = Stage(rig, hold_seconds=60)
    talk = stage.open()
    for _ in range(5):
        talk.exchange()
        stage.suffer("crash")
    stage.crash()
    wait_until(lambda: not witness_files(rig), "the files to be merged", 30)
    assert (folder(rig) / "archive").stat().st_size == 64
    assert_witnessed(rig, talk.session.ticket, talk.committed, talk.written).kill()
    stage.restart()
    talk.verify()
    wait_until(lambda: not (folder(rig) / "archive").exists(), "the archive to go", 60)


def test_slots_are_used_again_and_nothing_outlives_the_sessions(rig):
    rig.start_daemon(hold_seconds=1)
    app = rig.start_puppet()
    for _ in range(1100):  # More than the first extent holds.
        with rig.connect():
            app.accept().abort()
    assert [file.stat().st_size for file in witness_files(rig)] == [1 << 16]
    app.kill()
    wait_until(lambda: os.listdir(folder(rig)) == ["ledger"], "the folder to be cleared", 60)


def peak_mib(process):
    status = Path(f"/proc/{process.pid}/status").read_text()
    return int(status.split("VmHWM:")[1].split()[0]) >> 10


def slot_of(session_id):
    seal = 0x48465731
    for word in (0, 0, 0, session_id, 0):
        seal = (seal ^ word) * 0x9e3779b97f4a7c15 % 2**64
        seal = (seal ^ seal >> 32) * 0x9e3779b97f4a7c15 % 2**64
    return struct.pack("24xQ8xQ16x", session_id, seal)


def leave_file(rig, content, names=1):
    (rig.dir / "left").write_bytes(content)
    for each in range(names):
        os.link(rig.dir / "left", folder(rig) / f"{each}.witness")


def test_the_daemons_memory_does_not_grow_with_the_files(rig):
    daemon = rig.start_daemon()
    rig.start_puppet()
    Path(f"/proc/{daemon.pid}/clear_refs").write_text("5")
    before = peak_mib(daemon)
    leave_file(rig, slot_of(7) * 65_536, names=64)  # 256 MiB to read, on 4 MiB of disk.
    wait_until(lambda: len(witness_files(rig)) < 64, "a merge", 60)
    assert peak_mib(daemon) - before < 100


def test_more_sessions_than_a_table_holds_are_left_on_disk_until_they_can_go(rig):
    daemon = rig.start_daemon(top="max_sessions = 4096", hold_seconds=600)
    rig.start_puppet()
    leave_file(rig, b"".join(map(slot_of, range(1, 20_000))))
    wait_until(lambda: "too many sessions" in daemon.output(), "the refusal", 30)
    assert sorted(os.listdir(folder(rig))) == ["0.witness", "ledger"]
    rig.set_hold(1)
    wait_until(lambda: os.listdir(folder(rig)) == ["ledger"], "the folder to be cleared", 30)


@pytest.mark.parametrize("damage", ["cut", "noise", "pipe"])
def test_a_damaged_witness_refuses_no_sound_store(rig, damage):
    stage = Stage(rig)
    talk = stage.open()
    talk.exchange()
    stage.daemon.kill()
    stage.crash()
    [file] = witness_files(rig)
    slot = file.read_bytes()[:64]
    if damage == "pipe":
        file.unlink()
        os.mkfifo(file)
    else:
        file.write_bytes(slot[:50] if damage == "cut" else slot[:48] + b"\x7f" * 16 + b"\xff" * 99)
    stage.suffer("reboot")
    talk.verify()


def test_a_full_disk_stops_no_session_and_the_witness_catches_up(rig):
    state = rig.dir / "state"
    state.mkdir()
    script = f'mount -t tmpfs -o size=1m,mode=700 state {state} && exec "$@"'
    daemon = rig.spawn("unshare", "--mount", "--propagation", "private", "sh", "-c", script, "sh",
                       program("holdfast"), "daemon", "--config", rig.write_config())
    wait_until(lambda: rig.cli("status", check=False).returncode == 0, "the daemon", 30)
    app = rig.start_puppet()
    ballast = Path(f"/proc/{daemon.pid}/root{state}/ballast")
    with pytest.raises(OSError, match="No space"):
        ballast.write_bytes(bytes(2 << 20))
    peer, session = rig.connect(), app.accept()
    session.write(b"no room")
    assert peer.recv(9) == b"no room"
    ballast.unlink()
    time.sleep(1.1)  # It tries again once a second.
    peer.sendall(b"room")
    session.commit(len(session.read(4)))
    with pytest.raises(OSError, match="No space"):
        ballast.write_bytes(bytes(2 << 20))
    others = [(rig.connect(), app.accept()) for _ in range(100)]  # They reach a second page.
    assert all(each.end_reason() is None for _, each in others)
    ballast.unlink()
    app.kill()
    assert_witnessed(rig, session.ticket, 4, 7)


@pytest.mark.parametrize("older_first", [True, False])
@pytest.mark.parametrize("stores", [(1, 1), (1, 2)], ids=["one_store", "two_stores"])
def test_the_newer_ticket_for_an_address_pair_wins(rig, stores, older_first):
    stage = Stage(rig)
    old = stage.open(source_port=20_000)
    old.exchange()
    old.peer.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    old.peer.close()
    wait_until(old.session.end_reason)
    old.session.abort()
    new = stage.open(source_port=20_000)
    new.exchange()
    stage.crash()
    rig.drop_state()
    apps = {each: rig.start_puppet(listen=None, store_id=each) for each in set(stores)}
    if not older_first:
        new.resume(apps[stores[1]])
    with pytest.raises(PuppetError, match="^gone"):
        old.resume(apps[stores[0]])
    if older_first:
        new.resume(apps[stores[1]])
    new.exchange()
