"""`holdfast store settle` has the running gateway erase an undelivered row. The directory's disk has
died and been replaced, and the gateway has twice been restarted through a standby, so both copies
are sound.

CONTROL=1 restarts it without a standby.
"""
import sys
import time
from kit import BUILD, CONTROL, ROOT, Disk, Peer, run, sh, soon

GATEWAY = """
import holdfast, sys
class Numbers(holdfast.Handler):
    def on_message(self, connection, frame):
        connection.send(b"%d\\n" % int(frame.body))
        connection.pause_input(True)
        connection.set_timer(0.5)
    def on_timer(self, connection):
        connection.pause_input(False)
options = holdfast.ServerOptions(listen="0.0.0.0:7000", directory=sys.argv[1], mirror=sys.argv[2],
                                 if_taken=holdfast.IfTaken.STAND_BY, framing=holdfast.Framing.delimiter(b"\\n"))
sys.exit(holdfast.serve(options, Numbers(), 1))
"""


def case(host):
    rig, disk = host.rig, Disk(host, "disk", 200)
    rig.start_daemon()
    store, mirror = disk.path / "store", host.tmp / "mirror"

    def start():
        env = {"PYTHONPATH": f"{ROOT}/python", "LD_LIBRARY_PATH": f"{BUILD}/lib"}
        gateway = rig.spawn(sys.executable, "-B", "-c", GATEWAY, store, mirror, env=env)
        assert soon(lambda: "standing by" in gateway.output() or "serving" in gateway.output(), 20)
        return gateway

    def command(verb, *words):
        return rig.cli("store", verb, store, "--mirror", mirror, *words, check=False)

    gateway, peer, bad = start(), Peer(host), Peer(host)
    bad.sock.sendall(b"1\nno number\n")
    assert soon(lambda: (rig.status()["health"] or {}).get("undelivered") == 1, 10)
    disk.die()
    peer.ask("1")
    time.sleep(2)
    peer.ask("2")
    sh("umount", "-l", disk.path)
    disk.image.unlink()
    Disk(host, "disk", 200)
    for number in ("3", "4"):
        if CONTROL:
            gateway.terminate()
        successor = start()
        if gateway.running():
            gateway.terminate()
        gateway = successor
        peer.ask(number)
    assert command("verify").returncode == 0
    done = command("settle", command("undelivered", "--json").stdout.split('"key"')[1].split('"')[1])
    peer.ask("5")
    time.sleep(3)
    status = rig.status()
    left = status["health"]["undelivered"]
    return left == 0, (f"settle exited with {done.returncode} and said {done.stdout.split()[-1:]}; {left} row is still "
                       f"undelivered, and {status['failed_store_copies']} copies have failed")


run(case)
