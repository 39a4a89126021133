"""Segments that arrive while the table is being moved or refilled."""
import socket
import struct
import time

import pytest

from harness import PORT, wait_until
from harness.hooks import INGRESS, Hook, has_tcx
from harness.rig import MODEST_TABLES, program
from operating import is_stopped, start_other_daemon, with_faults


def abort(terminal):
    terminal.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    terminal.socket.close()


def test_sessions_that_their_peers_abort_during_a_resize_end(rig):
    rig.start_daemon()
    rig.start_gateway(workers=1)
    for size in ("40000", "32768", "40000"):
        terminals = [rig.terminal() for _ in range(600)]
        for each in terminals:
            each.send()
        for each in terminals:
            each.receive_all()
        rig.write_config(top=MODEST_TABLES.replace("32768", size))
        reload = rig.spawn(program("holdfast"), "reload")
        for each in terminals:
            abort(each)
            if reload.running():
                time.sleep(0.002)
        assert reload.wait() == 0
        wait_until(lambda: rig.status()["live"] == 0, "every session's end", 6)


class BehindTheFirst(Hook):
    def ids(self):
        return super().ids()[1:]


@pytest.mark.skipif(not has_tcx(), reason="it takes a program off a tcx hook")
@pytest.mark.parametrize("how", ["reload", "restart"])
def test_a_rst_that_neither_generation_of_the_filter_takes_ends_its_session(rig, how):
    """The turn can pass while a segment is between the new program and the old, and then the old
    one ignores it too. Here the old one is missing instead."""
    rig.write_config()
    daemon = start_other_daemon(rig, program("holdfast"), env=with_faults(rig))
    rig.start_gateway(workers=1)
    terminal = rig.terminal()
    terminal.exchange()
    old, step = BehindTheFirst(rig, INGRESS), rig.dir / "step"
    rig.write_config(top=MODEST_TABLES.replace("32768", "40000"))
    step.touch()
    if how == "reload":
        rig.spawn(program("holdfast"), "reload")
    else:
        daemon.kill()
        daemon = rig.spawn(*daemon.popen.args, env=with_faults(rig))
    while wait_until(lambda: is_stopped(daemon), "a step", 60) and not old.ids():
        daemon.thaw()
    old.detach_first()
    abort(terminal)
    step.unlink()
    daemon.thaw()
    done = "reloaded" if how == "reload" else "is serving"
    wait_until(lambda: done in daemon.output(), "the move", 60)
    wait_until(lambda: rig.status()["resets"] == {"reset_by_peer": 1}, "the session's end")


def test_every_retry_is_answered_while_the_table_is_rebuilt(rig, link, stage):
    peer, session = stage.script(link)
    peer.send(b"pay")
    assert session.read(3) == b"pay"
    session.save()
    stage.crash()
    rig.wait_status(held=1)
    for _ in range(10):
        drop = rig.spawn(program("holdfast"), "drop-state", "--yes")
        while drop.running():
            peer.listen(0)
            peer.send(b"pay", seq=0)
            peer.expect(window=0, timeout=3)
        assert drop.wait() == 0


def test_so_is_every_keep_alive(rig, link, stage):
    peer, session = stage.script(link)
    session.save()
    stage.crash()
    rig.wait_status(held=1)
    for _ in range(10):
        drop = rig.spawn(program("holdfast"), "drop-state", "--yes")
        while drop.running():
            peer.listen(0)
            peer.send(seq=-1)
            peer.expect(ack=0)
        assert drop.wait() == 0


@pytest.mark.skipif(not has_tcx(), reason="its fault waits for a tcx hook")
def test_the_host_sees_no_segment_of_a_held_session_while_the_table_is_refilled(rig):
    """It would have the wire's numbers, which a stateful firewall there has never seen."""
    rig.write_config()
    daemon = start_other_daemon(rig, program("holdfast"), env=with_faults(rig))
    app = rig.start_puppet()
    peer, session = rig.connect(), app.accept()
    session.save()
    app.kill()
    rig.wait_status(held=1)
    rig.net.host.nft("table inet site { counter seen {}; chain arriving { type filter hook input"
                     f" priority 0; iifname eth0 tcp dport {PORT} counter name seen; }}; }}")
    (rig.dir / "refill").touch()
    drop = rig.spawn(program("holdfast"), "drop-state", "--yes")
    wait_until(lambda: is_stopped(daemon), "the refill", 60)
    capture = rig.capture()
    peer.sendall(b"pay")
    wait_until(lambda: sum(each.length == 3 for each in capture.segments()) > 1, "a retransmission")
    daemon.thaw()
    assert drop.wait(60) == 0
    assert "packets 0 " in rig.net.host.run("nft", "list", "counter", "inet", "site", "seen")
    assert rig.start_puppet().resume(session.ticket).read(3) == b"pay"
