"""BZ3. A package that a gateway needs for its sessions must refuse its removal. Here the daemon has
a `socket` of its own, and the reference gateway is stopped for a moment, with 20 sessions held.
CONTROL=1 keeps the default socket.

With HOW=venv the socket is the default, and the Redis example is serving from a virtual
environment that was made with --copies. It is killed after the removal. The control links Python.
"""
import os
import time
from vm import CONTROL, HOW, STORE, Broken, dial, gateway, hold_seconds, run, sh, terminals

SOCKET = "/run/holdfast/main.sock"


def stopped_gateway():
    own = []
    if not CONTROL:
        sh(f"sed -i 's|^socket = .*|socket = \"{SOCKET}\"|' /etc/holdfast/holdfast.toml")
        sh("systemctl restart holdfast")
        own.append(f"Environment=HOLDFAST_SOCKET={SOCKET}")
    gateway(*own)
    peers = [each.sock for each in terminals()]
    sh("systemctl stop gateway")
    return "holdfast-drill", peers, bytes.fromhex("00000010 00000000 00000000 00000010")


def copied_python():
    how = "--symlinks" if CONTROL else "--copies"
    sh(f"python3 -m venv --without-pip --system-site-packages {how} /opt/venv")
    program = f"{os.getcwd()}/examples/resp-counter/counter.py"
    gateway(
        "ExecStart=",
        f"ExecStart=/opt/venv/bin/python -B {program} 0.0.0.0:7000 {STORE}/counters",
        "ProtectHome=read-only",
    )
    peers, ping = [dial() for _ in range(20)], b"*1\r\n$4\r\nPING\r\n"
    for each in peers:
        ask(each, ping)
    return "python3-holdfast", peers, ping


def ask(peer, request):
    try:
        peer.sendall(request)
        return "answered" if peer.recv(99) else "closed"
    except TimeoutError:
        return "waiting"
    except OSError:
        return "reset"


def case():
    hold_seconds(15)
    package, peers, request = copied_python() if HOW == "venv" else stopped_gateway()
    said = sh(f"dpkg --remove {package} 2>&1 && echo removed", check=False)
    sh("systemctl kill --signal=KILL gateway; true", check=False)
    sh("systemctl --no-block start gateway")
    time.sleep(1)
    results = [ask(each, request) for each in peers]
    figures = (
        f"{package} was {'removed' if said.endswith('removed') else 'kept'}, and after the next "
        f"start the terminals are { {each: results.count(each) for each in set(results)} }"
    )
    if set(results) != {"answered"}:
        raise Broken(figures)
    return figures


run(case)
