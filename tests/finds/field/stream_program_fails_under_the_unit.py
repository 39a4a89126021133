"""docs/installing.md says to base any gateway's unit on the shipped one. With the Redis example,
which uses Streams, `systemctl start` must return, and a frozen gateway must be replaced. The
control runs the steps example instead.
"""
import contextlib
import os
from vm import Broken, CONTROL, STORE, dial, gateway, listening, run, sh, show


def case():
    example = "steps" if CONTROL else "resp-counter"
    gateway(
        "ExecStart=",
        f"ExecStart=/usr/bin/python3 -B {os.getcwd()}/examples/{example}/counter.py 0.0.0.0:7000 {STORE}/counters",
        "ProtectHome=read-only",
        start=False,
    )
    started = sh("timeout 10 systemctl start gateway || echo no") != "no"
    listening()
    peer, answers = dial(), []
    for fault in "true", "systemctl kill --signal=STOP gateway":
        sh(fault)
        peer.settimeout(8)
        peer.sendall(b"ping\n" if CONTROL else b"*1\r\n$4\r\nPING\r\n")
        with contextlib.suppress(TimeoutError):
            answers.append(peer.recv(99))
    figures = f"`systemctl start` {'returned' if started else 'hung'}, the unit is {show('gateway', 'ActiveState')}, and before and after a freeze the answers were {answers}"
    if not started or len(answers) < 2:
        raise Broken(figures)
    return figures


run(case)
