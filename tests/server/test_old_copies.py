"""A store that is old or forked, under a handler that acts unprompted. Offsets cannot show it."""
import shutil
import socket
import struct
import time
from pathlib import Path

import pytest
from harness import expect_reset, wait_until
from refusals import accept_loss
from terminals import copy_store, wait_acknowledged
from testbed import UPSTREAM, Bed, Client, listen_upstream


def restore(bed, name):
    # A record that on_records still had in hand would be reported as possibly lost.
    stat = Path(f"/proc/{bed.process.children()[0]}/stat")
    wait_until(lambda: stat.read_text().rsplit(") ")[1].startswith("S"), "the worker to be idle")
    bed.process.kill()
    shutil.rmtree(bed.rig.dir / "store")
    shutil.copytree(bed.rig.dir / name, bed.rig.dir / "store")
    accept_loss(bed.rig.dir / "store")


@pytest.mark.parametrize("table", ["intact", "lost"])
def test_an_old_stores_timer_does_not_cover_what_the_peer_has_had(rig, table):
    bed = Bed(rig, faulty=True)
    quiet, client = bed.client(), bed.client()
    assert quiet.ask("count") == "1"
    bed.halted_clock.touch()
    assert client.ask("timer 500", "echo set") == "set"
    copy_store(rig, bed.process, "old")
    bed.halted_clock.unlink()
    assert client.hear() == "tick"
    for _ in range(2):  # The second time, the copy has been through a server that refused it.
        restore(bed, "old")
        if table == "lost":
            rig.drop_state()
        bed.start()
        assert quiet.ask("echo current") == "current"
        copy_store(rig, bed.process, "newer")
        shutil.rmtree(rig.dir / "old")
        (rig.dir / "newer").rename(rig.dir / "old")
    assert expect_reset(client.socket) == b""
    assert quiet.ask("count") == "2"
    assert bed.records() == []


def test_an_old_store_with_the_same_offsets_forwards_nothing_twice(rig):
    bed = Bed(rig, UPSTREAM)
    client = bed.client()
    client.say("forward payment")
    wait_acknowledged(client)
    copy_store(rig, bed.process, "old")
    listener = listen_upstream(rig)
    assert Client(listener.accept()[0]).hear().endswith(" payment")
    restore(bed, "old")
    bed.start()
    assert expect_reset(client.socket) == b""
    again = Client(listener.accept()[0])
    time.sleep(1.5)  # Past the stored timer.
    assert again.ask("echo nothing before this") == "nothing before this"


def test_on_close_is_not_repeated_from_an_old_store(rig):
    bed = Bed(rig)
    leaver, stayer = bed.client(), bed.client()
    assert [leaver.ask("count"), stayer.ask("count")] == ["1", "1"]
    copy_store(rig, bed.process, "old")
    leaver.say("abort")
    assert stayer.ask("count") == "2"
    wait_until(bed.records, "on_close")
    restore(bed, "old")
    (rig.dir / "store.records").unlink()
    bed.start()
    assert expect_reset(stayer.socket) == b""
    bed.client().say("record new")
    wait_until(bed.records, "the new record")
    assert bed.records() == ["new"]


def test_on_close_is_not_repeated_although_no_session_shows_the_store_to_be_old(rig):
    bed = Bed(rig)
    leaver = bed.client()
    assert leaver.ask("count") == "1"
    copy_store(rig, bed.process, "old")
    leaver.say("abort")  # This saves no state, so the copy has the session's last version.
    wait_until(bed.records, "on_close")
    for _ in range(2):
        restore(bed, "old")
        (rig.dir / "store.records").unlink()
        bed.start()
        bed.client().say("record new")
        wait_until(bed.records, "the new record")
        assert bed.records() == ["new"]


def test_on_close_follows_a_crash_of_a_store_that_was_once_restored(rig):
    bed = Bed(rig)
    copy_store(rig, bed.process, "old")
    leaver = bed.client()
    assert [leaver.ask("count") for _ in range(20)][-1] == "20"
    leaver.say("abort")
    wait_until(bed.records, "on_close")
    restore(bed, "old")
    (rig.dir / "store.records").unlink()
    bed.start()
    leaver = bed.client()
    assert leaver.ask("count") == "1"
    bed.process.kill()
    leaver.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    leaver.lines.close()
    leaver.socket.close()
    rig.wait_status(live=0, held=0)
    bed.start()
    assert wait_until(bed.records, "on_close")[0].startswith("closed")
