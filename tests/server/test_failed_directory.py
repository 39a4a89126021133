"""The directory's disk stops taking writes, and the leases on it with it. The mirror must lead."""
import os
import shutil
import sys

import pytest
from harness import HOST, wait_until
from harness.network import endpoint
from harness.rig import program
from python_programs import PYTHON
from terminals import connect_all, exchange_all, start_faulty_gateway
from testbed import Client


class Site:
    """Gateways that share a mount namespace, in which their directory can become read-only."""

    def __init__(self, rig):
        self.rig, self.store = rig, rig.dir / "store"
        rig.start_daemon()
        keeper = rig.spawn("unshare", "--mount", "sh", "-c", "echo ready; exec sleep 600")
        keeper.wait_for("ready")
        self.inside = ("nsenter", "--mount", "--target", str(keeper.pid))

    def gateway(self, *flags, until="serving with"):
        process = self.rig.spawn(*self.inside, program("holdfast-gateway"), "--listen",
                                 endpoint(HOST), "--dir", self.store, "--workers", "2",
                                 "--mirror", self.rig.dir / "twin", *flags)
        wait_until(lambda: until in process.output(), until)
        return process

    def run(self, *command):
        assert self.rig.spawn(*self.inside, *command).wait() == 0

    def fail_disk(self):
        self.run("mount", "-o", "bind,ro", self.store, self.store)


@pytest.mark.parametrize("fault", ["kill", "freeze"])
def test_a_standby_still_takes_over(rig, fault):
    site = Site(rig)
    active = site.gateway()
    terminals = connect_all(rig, 4)
    if fault == "kill":
        site.gateway("--standby", until="standing by")
    site.fail_disk()
    if fault == "freeze":
        wait_until(lambda: active.output().count("serving with") == 2, "the change of roles")
        site.gateway("--standby", until="standing by")
    getattr(active, fault)()
    exchange_all(terminals)


@pytest.mark.parametrize("has_noticed", [True, False])
def test_roles_change_when_ext4_loses_its_device_and_still_calls_itself_writable(rig, has_noticed):
    site, image = Site(rig), rig.dir / "image"
    site.run("sh", "-ec", f"mkdir {site.store}; truncate -s 100M {image}; mkfs.ext4 -q {image};"
             f" mount -o loop,commit=300 {image} {site.store}")
    assert site.gateway().terminate() == 0
    # Batches that extend no log commit no journal, so ext4 need not notice that they fail.
    site.run("sh", "-ec", f"for log in {site.store}/store-*/log-*; do head -c 1M /dev/zero >>$log;"
             " done")
    active = site.gateway()
    terminals = connect_all(rig, 4)
    # A write between the two steps makes the image grow again.
    site.run("sh", "-ec", f"sync -f {site.store}; loop=$(findmnt -no SOURCE {site.store});"
             " until [ $(blockdev --getsize64 $loop) = 0 ];"
             f" do truncate -s 0 {image}; losetup --set-capacity $loop; done")
    if has_noticed:
        site.run("sh", "-c", f"touch {site.store}/new; sync -f {site.store} || :")
    exchange_all(terminals)
    wait_until(lambda: active.output().count("serving with") == 2, "the change of roles")
    site.gateway("--standby", until="standing by")
    active.kill()
    exchange_all(terminals)


def test_a_standby_joins_although_only_the_mirror_can_be_read(rig):
    site = Site(rig)
    active = site.gateway()
    terminals = connect_all(rig, 4)
    (site.store / "store-0/identity").unlink()
    (site.store / "store-0/identity").mkdir()  # Each read then fails.
    site.gateway("--standby", until="standing by")
    active.kill()
    exchange_all(terminals)


def test_the_mirror_leads_until_the_directorys_disk_is_mounted_and_then_remakes_it(rig):
    site, disk = Site(rig), rig.dir / "disk"
    mount = f"mount --bind {disk} {site.store}"
    site.run("sh", "-ec", f"mkdir {disk} {site.store}; mount -t tmpfs none {disk}; {mount}")
    active = site.gateway()
    terminals = connect_all(rig, 4)
    assert active.terminate() == 0
    site.run("umount", site.store)
    active = site.gateway()
    exchange_all(terminals)
    assert not any(site.store.iterdir())
    site.run("sh", "-ec", mount)
    wait_until(lambda: active.output().count("was made again") == 2, "the copies", 60)
    exchange_all(terminals)
    active.kill()
    shutil.rmtree(rig.dir / "twin")
    site.gateway()
    exchange_all(terminals)


def test_a_dry_run_passes_and_a_standby_may_join_once_the_disk_is_mended(rig):
    site = Site(rig)
    active = site.gateway()
    terminals = connect_all(rig, 4)
    assert active.terminate() == 0
    site.fail_disk()
    active = site.gateway()
    assert site.gateway("--dry-run", until="4 of 4").wait() == 0
    site.run("umount", "--lazy", site.store)
    site.gateway("--standby", until="standing by")
    active.kill()
    exchange_all(terminals)


def test_messages_can_be_settled_while_the_mirror_leads(rig):
    def start():
        testbed = rig.spawn(*site.inside, program("holdfast-testbed"), endpoint(HOST), site.store,
                            env={"MIRROR": str(rig.dir / "twin")})
        testbed.wait_for("serving with")
        return testbed

    site = Site(rig)
    first = start()
    assert Client(rig.connect()).ask("keep a", "echo ok") == "ok"
    assert first.terminate() == 0
    site.fail_disk()
    start()
    settled = rig.cli("store", "settle", site.store, "--mirror", rig.dir / "twin",
                      "holdfast/undelivered/a")
    assert "settled" in settled.stdout


@pytest.mark.parametrize("name", ["lease", "store-0/lease", "store-0/blame"])
def test_one_unreadable_block_of_a_mapped_file_stops_no_start(rig, name):
    mirror = ("--mirror", str(rig.dir / "twin"))
    rig.start_daemon()
    gateway = rig.start_gateway(*mirror, workers=1)
    terminals = connect_all(rig, 2)
    assert gateway.terminate() == 0
    with (rig.dir / "store" / name).open() as bad:  # So that no new file gets its inode.
        start_faulty_gateway(rig, *mirror, unreadable=os.fstat(bad.fileno()).st_ino)
        exchange_all(terminals)


@pytest.mark.parametrize("name", ["twin/store-0/lease", "store/store-0/lease",
                                  "store/store-0/blame"])
def test_a_mapped_page_that_the_disk_refuses_kills_no_worker(rig, name):
    rig.start_daemon()
    gateway = rig.start_gateway("--mirror", str(rig.dir / "twin"), workers=1)
    terminals, workers = connect_all(rig, 2), gateway.children()
    os.truncate(rig.dir / name, 0)  # Each access then raises SIGBUS.
    for _ in range(3):
        exchange_all(terminals)
    assert "signal 7" not in gateway.output()
    assert (gateway.children() == workers) == (name != "store/store-0/lease")


LONE_SERVER = """
import holdfast, sys
class Echo(holdfast.Handler):
    def on_input(self, connection, data):
        connection.send(data)
        return len(data)
holdfast.Server(holdfast.ServerOptions(listen=sys.argv[1], directory=sys.argv[2],
                                       mirror=sys.argv[3], if_taken=holdfast.IfTaken.STAND_BY),
                Echo()).run()
"""


def test_a_lone_standby_changes_roles_while_it_waits(rig):
    def start():
        return rig.spawn(*site.inside, sys.executable, "-c", LONE_SERVER, endpoint(HOST),
                         site.store, rig.dir / "twin", env=PYTHON)

    site = Site(rig)
    active = start()
    wait_until(lambda: rig.net.host.run("ss", "-Hltn", "sport = 7000"), "the listener")
    client = Client(rig.connect())
    assert client.ask("before") == "before"
    start().wait_for("standing by")
    site.fail_disk()
    active.kill()
    assert client.ask("after") == "after"


STEPS = """
import holdfast, os, sys
os.chdir(sys.argv[2])
steps = holdfast.Steps(holdfast.ServerOptions(listen=sys.argv[1], directory="store", mirror="twin",
                                              framing=holdfast.Framing.delimiter(b"\\n")))
stops = False
for step in steps:
    with step:
        if step.kind == holdfast.StepKind.MESSAGE:
            if stops := step.body == b"stop":
                step.take(b"card")
                os.chdir(sys.argv[3])
            else:
                step.put(b"card", step.body)
                step.send(step.connection, b"ok\\n")
    if stops:
        steps.stop()
"""


@pytest.mark.parametrize("change", ["disk", "working directory"])
def test_a_clean_stop_still_finds_a_copy_to_erase(rig, change):
    def is_in_the_mirror():
        return any(b"4111111111111111" in each.read_bytes() for each in rig.dir.glob("twin/*"))

    site = Site(rig)
    server = rig.spawn(*site.inside, sys.executable, "-c", STEPS, endpoint(HOST), rig.dir,
                       "." if change == "disk" else "twin", env=PYTHON)
    wait_until(lambda: rig.net.host.run("ss", "-Hltn", "sport = 7000"), "the listener")
    peer = rig.connect()
    peer.sendall(b"4111111111111111\n")
    assert peer.makefile("r").readline() == "ok\n"
    assert is_in_the_mirror()
    if change == "disk":
        site.fail_disk()
    peer.sendall(b"stop\n")
    assert server.wait() == 0
    assert not is_in_the_mirror()
