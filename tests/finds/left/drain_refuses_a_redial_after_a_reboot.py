"""K42. After a reboot into drain mode, a terminal is dialling from its old port when the tombstone's
SYN comes.

Its dial must succeed, since a drain still serves new connections, unprotected. CONTROL=1 has no drain.
"""
import os
import select
import socket

from case import CONTROL, run
import pytest
from harness import HOST, PORT, TERMINAL, PuppetError, Stage
from support import reset_by


def case(rig):
    stage = Stage(rig)
    talk = stage.open(source_port=5000)
    talk.exchange()
    stage.daemon.kill()
    stage.crash()
    rig.net.replace_host()
    reset_by(talk.peer)
    (rig.dir / "control.sock.gateway.records").unlink()
    rig.start_daemon(service="" if CONTROL else "drain = true")
    rig.net.host_up()
    app, peer = rig.start_puppet(), rig.net.terminal.open_socket()
    peer.bind((TERMINAL, 5000))
    peer.setblocking(False)
    with rig.net.dropping("iifname to-terminal tcp flags == syn"):
        peer.connect_ex((HOST, PORT))
        with pytest.raises(PuppetError, match="rebooted"):
            talk.resume(app)
        select.select([], [peer], [], 5)
    assert select.select([], [peer], [], 30)[1], "the dial neither failed nor succeeded"
    error = peer.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)
    return error == 0, f"the dial ended with: {os.strerror(error)}"


run(case)
