"""Sessions that finish while the table stands frozen."""
import os
import socket

from harness import wait_until
from harness.rig import MODEST_TABLES, program
from holdfast import Owner, Status, Stream
from test_blame import save
from test_client import GATEWAY, patiently

TCP_CLOSE = 7


def with_its_last_message(rig, owner, listener):
    peer = rig.connect(timeout=60)
    stream = Stream(wait_until(lambda: owner.accept(listener))[0])
    stream.set_order_limit(1)
    stream.end_output()
    save(stream)
    assert peer.recv(1) == b""
    peer.sendall(b"last")
    peer.shutdown(socket.SHUT_WR)
    wait_until(lambda: stream.pump() or stream.input_ended)
    stream.consume(4)
    return peer, stream


def test_the_last_message_is_acknowledged(rig, monkeypatch):
    def is_stopped():
        return os.waitid(os.P_PID, daemon.pid, os.WSTOPPED | os.WNOHANG | os.WNOWAIT)

    def has_closed(peer):
        owner.process_events()
        return peer.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0] == TCP_CLOSE

    rig.env.update(LD_PRELOAD=program("../lib/libdaemon-faults.so"), FAULTS=str(rig.dir))
    daemon = rig.start_daemon()
    monkeypatch.setenv("HOLDFAST_SOCKET", str(rig.socket_path))
    del rig.env["LD_PRELOAD"]
    with (rig.net.host.entered(), Owner("gateway", 1) as owner,
          patiently(owner.listen, GATEWAY) as listener):
        sessions = [with_its_last_message(rig, owner, listener) for _ in range(20)]
        rig.write_config(top=MODEST_TABLES.replace("32768", "40000"))
        (rig.dir / "step").touch()
        reload = rig.spawn(program("holdfast"), "reload")
        for _, stream in sessions:  # One finishes at each point at which the daemon stops itself.
            wait_until(lambda: is_stopped() or not reload.running(), "its next step", 60)
            save(stream)
            daemon.thaw()
        (rig.dir / "step").unlink()
        wait_until(lambda: daemon.thaw() or not reload.running(), "the reload", 60)
        for peer, stream in sessions:
            wait_until(lambda: stream.pump() or stream.error, "its end", 60)
            assert stream.error.status is Status.FINISHED
            wait_until(lambda: has_closed(peer), "its peer's end", 60)
            assert peer.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR) == 0
