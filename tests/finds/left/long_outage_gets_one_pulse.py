"""RO5. A terminal's request waits out an outage of 45 s, which is within the hold time.

No window may stay zero for the 20 s that a balancer allows. With CONTROL=1 the outage lasts 25 s.
"""
import time

from case import CONTROL, run, served


def case(rig):
    rig.start_daemon()
    capture, gateway = rig.capture(), rig.start_gateway(workers=1)
    terminal = served(rig)
    gateway.kill()
    terminal.send()
    time.sleep(25 if CONTROL else 45)
    rig.start_gateway(workers=1)
    terminal.exchange()
    longest, since = 0, None
    for each in capture.trace(terminal.socket).to_peer:
        longest = max(longest, each.time - since if since else 0)
        since = None if each.window else since or each.time
    assert longest, "no zero window was seen"
    return longest < 20, f"the longest zero window lasted {longest:.1f} s"


run(case)
