"""AB2. A handshake's last ACK is lost while the daemon is upgraded from 0.4.0 and the table is lost.

The terminal's request must then be answered. With CONTROL=1 the table is kept.
"""
from case import CONTROL, fate, release, run


def case(rig):
    with release("0.4.0"):
        daemon = rig.start_daemon()
    rig.start_gateway(workers=1)
    with rig.net.dropping("iifname to-terminal tcp flags != syn"):
        terminal = rig.terminal()
        daemon.kill()
        rig.start_daemon()
        CONTROL or rig.drop_state()
    seen = fate(terminal.exchange)
    return seen == "served", f"the terminal was {seen}"


run(case)
