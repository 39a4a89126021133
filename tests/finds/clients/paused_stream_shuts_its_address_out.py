"""A Stream's input that is paused must hold nobody back past the order's limit, also after
its peer has reset the connection.

A request waits for a busy back end, so the program pauses its Stream. The terminal gives up with
a reset, and the program keeps the Stream until it can take that acknowledged message, as the
manual says. Ten other terminals behind the same NAT then connect. With CONTROL=1 the first
terminal closes, and does not reset.
"""
import sys
import time
import kit
import rig


def case(host):
    host.start_daemon()
    host.start("app", sys.executable, f"{kit.HERE}/till.py", rig.LISTEN, host.store, "1", "pause")
    host.listening()
    first = kit.dial()
    first.sendall(b"wait 0\n")
    time.sleep(0.5)
    first.close() if kit.CONTROL else kit.reset(first)
    time.sleep(0.5)
    others, began = [kit.dial() for _ in range(10)], time.monotonic()
    for sock in others:
        sock.sendall(b"ping\n")
    served = sum(
        kit.line(sock, max(began + 20 - time.monotonic(), 0.01)) == "ping" for sock in others
    )
    return (
        served == 10,
        f"{served} of 10 new connections from that address were served in {time.monotonic() - began:.1f} s",
    )


kit.run(case)
