"""A due row sends a reversal to the upstream, with high_water() as the manual says. All disks
are then rolled back to before that.

The next start gets the back end's mark. It must be refused, or mark the row `may_repeat`.
CONTROL=1 gives it no mark.
"""
import time
from kit import CONTROL, Disk, Peer, run, sh, soon, wait_until


def case(host):
    disk = Disk(host, "state")  # It has both the daemon's state_dir and the store.
    host.boot()
    host.start_upstream()
    host.options["dir"] = disk.path / "store"
    gateway = host.start()
    peer = Peer(host)
    peer.ask("put first 200 x")
    wait_until(lambda: host.forwarded, "the first row")
    peer.sock.sendall(b"".join(b"put reversal-%d 6000 x\n" % number for number in range(3)))
    for _ in range(3):
        peer.reply()
    time.sleep(1.5)
    sh("fsfreeze", "-f", disk.path)
    try:
        sh("cp", "--sparse=always", disk.image, host.tmp / "snapshot")
    finally:
        sh("fsfreeze", "-u", disk.path)
    assert len(host.forwarded) == 1, "the snapshot came late"
    wait_until(lambda: len(host.forwarded) == 4, "the reversals")
    time.sleep(2)
    host.kill(gateway)
    store, position = max((int(line[3]), int(line[4])) for line in host.forwarded)
    (host.tmp / "marks").write_text(f"{store} {position}\n")

    def roll_back():
        disk.unmount()
        (host.tmp / "snapshot").replace(disk.image)
        disk.mount()

    host.reboot(roll_back)
    gateway = host.start(high_water=None if CONTROL else host.tmp / "marks")
    assert soon(
        lambda: len(host.forwarded) == 7 or not gateway.running(), 30
    ), "neither refused nor served"
    again = host.forwarded[4:]
    unmarked = sum(line[2] == "0" for line in again)
    return unmarked == 0, (
        f"the rolled-back store was {'admitted' if gateway.running() else 'refused'}; "
        f"{len(again)} of 3 reversals were sent twice, {unmarked} of them without may_repeat"
    )


run(case)
