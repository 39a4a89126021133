"""A standby beside a server that dumps core, or turns out to be unfit."""
import os
import resource
import signal
import sys
from pathlib import Path

import pytest
from harness import receive, wait_until

ECHO = """
import holdfast, mmap, os, resource, signal, sys
flaw = sys.argv[2]
class Handler(holdfast.Handler):
    def on_start(self, server):
        if flaw == "dumps slowly":  # Minutes of walking through pages that were never touched.
            os.chdir(sys.argv[1])
            resource.setrlimit(resource.RLIMIT_CORE, (resource.RLIM_INFINITY,) * 2)
            self.space = mmap.mmap(-1, 1 << 43, mmap.MAP_PRIVATE | 0x4000)  # MAP_NORESERVE
            self.space[0] = 1
            signal.signal(signal.SIGQUIT, signal.SIG_DFL)
    def on_input(self, connection, data):
        if flaw == "throws":
            raise ValueError
        connection.send(data)
        return len(data)
options = holdfast.ServerOptions(listen="198.18.1.2:7000", directory=sys.argv[1],
                                 if_taken=holdfast.IfTaken.STAND_BY)
sys.exit(holdfast.serve(options, Handler()))
"""


def start(host, flaw, line):
    server = host.spawn(sys.executable, "-c", ECHO, host.dir / "store", flaw)
    wait_until(lambda: line in server.output(), line)
    return server


def echo(peers):
    for peer in peers:
        peer.sendall(b"pay")
    assert [receive(peer, 3) for peer in peers] == [b"pay"] * len(peers)


def is_dumping(pid):
    return "CoreDumping:\t1" in Path(f"/proc/{pid}/status").read_text()


@pytest.mark.parametrize("standby", [False, True])
def test_sessions_go_on_while_a_worker_dumps_core(host, standby):
    pattern = Path("/proc/sys/kernel/core_pattern").read_text()
    if "/" in pattern or resource.getrlimit(resource.RLIMIT_CORE)[1] != resource.RLIM_INFINITY:
        pytest.skip("this host does not let a process dump core in its own directory")
    server, peer = start(host, "dumps slowly", "serving"), host.connect()
    echo([peer])
    worker, = server.children()
    if standby:
        start(host, "none", "standing by")
        os.kill(server.pid, signal.SIGSTOP)
    os.kill(worker, signal.SIGQUIT)
    wait_until(lambda: is_dumping(worker), "the dump")
    echo([peer, host.connect()])
    assert is_dumping(worker)


def test_the_old_release_takes_the_sessions_back_from_one_that_throws(host):
    old, peers = start(host, "none", "serving"), [host.connect() for _ in range(10)]
    echo(peers)
    unfit = start(host, "throws", "standing by")
    old.terminate()
    wait_until(lambda: "serving with" in unfit.output())
    start(host, "none", "standing by")
    echo(peers)
    wait_until(lambda: "held for a rollback" in unfit.output())
