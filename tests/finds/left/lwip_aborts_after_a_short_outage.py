"""K22. An outage ends after lwIP's persist timer has started, and before its first probe. The path then
loses the updates that reopen the window, but not the full ACK behind them.

lwIP must not fail its assertion. With CONTROL=1 the outage lasts until its first probe.
"""
import os
import time

from case import CONTROL, comes_true, run
from harness import PORT, Stage, wait_until
from harness.link import open_tun, route_peers_to
from harness.rig import program


def case(rig):
    stage = Stage(rig)
    tun = open_tun(rig.net.router, "peers")
    route_peers_to(rig.net.router, "peers")
    stack = rig.spawn(program("holdfast-peer-lwip"), str(tun), namespace=rig.net.terminal,
                      pass_fds=[tun])
    os.close(tun)
    wait_until(lambda: rig.net.terminal.run("ss", "-Hltn"), "the stack's listener")
    talk = stage.accept(rig.connect("127.0.0.1"),
                        lambda: stage.capture.trace(stage.capture.segments()[0].source[1]))
    talk.exchange(100, 100)
    talk.peer_sends(100)
    talk.app_reads(100)
    full_ack = (stage.capture.segments()[0].seq + 1 + talk.sent) % 2**32
    stage.crash()

    def has_probed():
        return any(each.length == 1 for each in talk.trace().from_peer)

    with rig.net.dropping(f"tcp sport {PORT} tcp window != 0 tcp ackseq != {full_ack}"):
        wait_until(lambda: talk.trace().to_peer[-1].window == 0, "a zero window")
        # Its persist timer starts at its next time-out, 6 s later, and probes 1.5 s after that.
        wait_until(has_probed, "a probe") if CONTROL else time.sleep(6.2)
        stage.restart()
        talk.app_reads(100)
        talk.app_commits()
        aborted = comes_true(lambda: not stack.running(), 4)
    if not aborted:
        talk.verify()
    return not aborted, f"lwIP {'aborted: ' + stack.output().strip() if aborted else 'went on'}"


run(case)
