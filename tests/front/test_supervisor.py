"""One command for all of a front's parts, and a store that ends with the boot."""
import os
import re
import shutil
import signal
import sys
import tempfile
from pathlib import Path

import pytest
from backend_bed import TCP, BackendBed
from front_bed import EXAMPLES, FrontBed, Lines
from harness import HOST, PORT, wait_until
from harness.rig import program

PARTS = 2
READY = "every part is ready"


class Plant:
    """A front with several parts, each with the manual's worker."""

    def __init__(self, rig, store='store.directory = "store"'):
        self.rig, self.config = rig, rig.dir / "front.toml"
        self.config.write_text(f"""
            listen = "{HOST}:{PORT}"
            parts = {PARTS}
            framing.delimiter = "\\n"
            workers.socket = "steps"
            {store}""")
        self.daemon = rig.start_daemon()
        for part in range(PARTS):
            rig.spawn(sys.executable, EXAMPLES / "counter.py", rig.dir / f"steps.{part}")

    def spawn(self, *flags):
        return self.rig.spawn(program("holdfast-front"), "--config", self.config, *flags)

    def start(self):
        front = self.spawn()
        front.wait_for(READY)
        return front

    def connect(self):
        """Enough terminals that every part all but surely has some."""
        self.terminals, self.count = [Lines(self.rig.connect()) for _ in range(12)], 0
        self.count_on()

    def reboot(self, front, store):
        """The daemon's state_dir is all that stays."""
        front.kill()
        assert self.daemon.terminate() == 0
        shutil.rmtree(store)
        for each in self.rig.dir.glob("control.sock.*"):
            shutil.rmtree(each) if each.is_dir() else each.unlink()
        self.rig.net.replace_host()
        self.daemon = self.rig.start_daemon()
        self.rig.net.host_up()

    def count_on(self):
        self.count += 1
        for terminal in self.terminals:
            assert terminal.ask("a") == f"{self.count} a"


def test_one_line_serves_for_a_first_start_a_restart_and_an_upgrade(rig):
    plant = Plant(rig)
    first = plant.start()
    assert len(first.children()) == PARTS
    plant.connect()
    first.kill_leader()
    second = plant.start()
    plant.count_on()
    plant.spawn("--dry-run").wait_for("12 of 12 sessions could be resumed")
    wait_until(lambda: second.output().count("offering steps") == PARTS, "the first's end")
    third = plant.start()
    assert third.output().count("standing by") == PARTS
    assert second.terminate() == 0
    plant.count_on()


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGTERM, signal.SIGSTOP])
def test_a_part_is_replaced_and_the_others_are_left_alone(rig, fault):
    plant = Plant(rig)
    front = plant.start()
    plant.connect()
    victim, other = front.children()
    os.kill(victim, fault)
    front.wait_for("part 0 ended")
    plant.count_on()
    assert other in front.children()


def test_a_refused_part_does_not_stop_the_others_and_is_tried_again(rig):
    plant = Plant(rig)
    first = plant.start()
    plant.connect()
    assert first.terminate() == 0
    store, aside = rig.dir / "store/part-1", rig.dir / "aside"
    store.rename(aside)
    front = plant.spawn()
    front.wait_for("part-1 cannot serve")
    front.wait_for("offering steps")
    assert READY not in front.output()
    aside.rename(store)
    front.wait_for(READY)
    plant.count_on()


def test_a_successor_with_another_number_of_parts_fails_at_once(rig):
    plant = Plant(rig)
    plant.start()
    plant.config.write_text(plant.config.read_text().replace(f"parts = {PARTS}", ""))
    successor = plant.spawn()
    assert successor.wait() == 1
    assert "Their number cannot change" in successor.output()


def test_a_part_that_starts_while_requests_are_held_holds_them_too(rig):
    bed = BackendBed(rig, TCP)
    bed.front.wait_for(READY)
    os.kill(bed.front.pid, signal.SIGUSR1)
    bed.front.wait_for("no request is in flight")
    os.kill(*bed.front.children(), signal.SIGKILL)
    wait_until(lambda: bed.front.output().count("no request is in flight") == 2, "the new part")
    os.kill(bed.front.pid, signal.SIGUSR2)
    terminal = bed.connect()
    terminal.say("pay")
    assert Lines(bed.accept()).hear() == "pay"


@pytest.fixture
def memory():
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        yield Path(directory) / "store"


def marks_in_use(rig):
    [records] = rig.dir.glob("*.records")
    with records.open("rb") as file:
        header = file.read(4096)
    return sum(any(header[at:at + 8]) for at in range(128, 4096, 16))


def test_a_volatile_store_outlasts_its_processes_and_begins_anew_after_a_reboot(memory, rig):
    plant = Plant(rig, f'store = {{ directory = "{memory}", volatile = true }}')
    front = plant.start()
    plant.connect()
    front.kill()
    front = plant.start()
    plant.count_on()
    assert not list(memory.glob("*/mirror"))
    before = marks_in_use(rig)
    plant.reboot(front, memory)
    assert marks_in_use(rig) == before
    plant.start()
    plant.connect()
    assert marks_in_use(rig) == before


def test_a_volatile_store_that_vanishes_within_a_boot_is_missed(memory, rig):
    plant = Plant(rig, f'store = {{ directory = "{memory}", volatile = true }}')
    front = plant.start()
    plant.connect()
    assert front.terminate() == 0
    shutil.rmtree(memory)
    front = plant.spawn()
    assert front.wait() == 1
    assert "it has no store, although this service has had one" in front.output()


def test_declaring_a_store_volatile_after_its_loss_accepts_nothing(memory, rig):
    plant = Plant(rig, f'store.directory = "{memory}"')
    front = plant.start()
    plant.connect()
    plant.reboot(front, memory)
    plant.config.write_text(plant.config.read_text() + "\nstore.volatile = true")
    front = plant.spawn()
    assert front.wait() == 1
    assert "it has no store, although this service has had one" in front.output()


def test_the_part_that_has_the_link_leaves_terminals_to_the_others(rig):
    def listeners():
        lines = rig.net.host.run("ss", "-Hltnp", f"sport = {PORT}")
        return sorted(map(int, re.findall(r"pid=(\d+)", lines)))

    bed = FrontBed(rig, parts=4, issuer=True)
    bed.accept_link()
    bed.connect()
    for _ in range(300):
        rig.cleanup.enter_context(rig.connect())
    rig.wait_status(live=302)
    others = [bed.spawn("--part", part) for part in "123"]
    wait_until(lambda: listeners() == sorted(each.pid for each in others), "part 0 to stand aside")
    others.pop().kill()
    wait_until(lambda: bed.front.pid in listeners(), "part 0 to listen again")
