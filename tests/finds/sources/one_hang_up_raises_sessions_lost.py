"""SR10. With abandoned = "drop", one terminal sends a request and hangs up just before a crash.
That is its own doing, as `holdfast verify` also holds, so the critical HoldfastSessionsLost must
stay quiet. With CONTROL=1 it hangs up with a RST.
"""
import signal
import socket
import struct
import time
from common import Prometheus, verdict
from rig import Unstaged, exchange, run, tally, warm
from kit import CONTROL


def case(host):
    host.configure(service='abandoned = "drop"')
    host.start_daemon(), host.start_gateway(), host.listening()
    gone, *others = warm(50)
    prometheus = Prometheus(host)
    host.signal("app", signal.SIGSTOP), time.sleep(0.2)  # So that the request is not committed.
    gone.ask()
    if CONTROL:
        gone.sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    gone.sock.close(), time.sleep(0.3), host.kill("app"), time.sleep(0.5), host.start_gateway()
    if set(fates := exchange(others, 20)) != {"exact"}:
        raise Unstaged(tally(fates))
    time.sleep(8)
    fired = prometheus.fired()
    return verdict(not fired, f"the resets are {host.reasons()}, and these alerts fired: {fired}")


run(case)
