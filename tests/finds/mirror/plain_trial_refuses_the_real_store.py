"""Another user tries a backup of a quiet store with `plain`, while the real gateway serves.

The trial has its own directory, port and socket path. The real gateway's worker then crashes, and
must resume its idle terminals. CONTROL=1 makes the backup and does not start it. BUSY=1 has one
payment between the backup and the crash. WHOLE=1 kills and starts the whole gateway.
"""
import os
import signal
import time

from kit import CONTROL, HOST, Peer, run, sh, soon

AS_NOBODY = ("setpriv", "--reuid=65534", "--regid=65534", "--clear-groups")


def case(host):
    sh("mount", "-t", "tmpfs", "none", "/dev/shm")
    host.boot(hold_seconds=20)
    gateway = host.start()
    peers = [Peer(host) for _ in range(10)]
    for peer in peers:
        peer.pay()
    time.sleep(9)
    sh("cp", "-a", host.options["dir"], copy := host.tmp / "trial")
    sh("chown", "-R", "65534:65534", copy)
    host.tmp.chmod(0o755)
    if not CONTROL:
        trial = host.start(
            under=("env", f"HOLDFAST_SOCKET={host.tmp}/none.sock", *AS_NOBODY),
            dir=copy,
            plain=1,
            accept=1,
            listen=f"{HOST}:7001",
            books=copy / "books",
        )
        assert soon(lambda: "serving with" in trial.output(), 10), trial.output()
        trial.terminate()
    sh("rm", "-r", copy)
    if os.environ.get("BUSY"):
        peers[0].pay()
    if os.environ.get("WHOLE"):
        host.kill(gateway)
        gateway = host.start()
    else:
        os.kill(gateway.children()[0], signal.SIGKILL)
    served = sum(peer.is_served(3 if index else 30) for index, peer in enumerate(peers))
    is_refused = "it is an old copy" in gateway.output()
    return served == len(peers), f"{served} of {len(peers)} terminals served; refused: {is_refused}"


run(case)
