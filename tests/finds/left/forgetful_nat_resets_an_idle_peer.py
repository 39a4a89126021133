"""N54. A NAT has forgotten an idle terminal, and answers the host's segments with a RST until the
terminal speaks again. Meanwhile the gateway crashes, and the table is lost.

The terminal's next request must be answered. With CONTROL=1 the table is kept.
"""
import time

from case import CONTROL, fate, run, served
from harness import PORT
from hosting import add_chain


def case(rig):
    rig.start_daemon()
    gateway = rig.start_gateway(workers=1)
    terminal = served(rig)
    time.sleep(3)
    add_chain(rig.net.router, "forward", f"tcp sport {PORT} reject with tcp reset")
    gateway.kill()
    CONTROL or rig.drop_state()
    rig.start_gateway(workers=1)
    time.sleep(8)
    rig.net.router.nft("delete table inet site")
    seen = fate(terminal.exchange)
    return seen == "served", f"the terminal was {seen}"


run(case)
