"""K18. On a host with `tcp_reflect_tos`, a peer that the firewall rejects dials in an outage.

It must be refused. With CONTROL=1 the host does not reflect the DSCP.
"""
from case import CONTROL, fate, run, served
from hosting import add_chain


def case(rig):
    rig.net.host.sysctl("ipv4.tcp_reflect_tos", int(not CONTROL))
    add_chain(rig.net.host, "input", "tcp sport 5555 reject with tcp reset")
    rig.start_daemon()
    gateway = rig.start_gateway(workers=1)
    served(rig)
    gateway.kill()
    rig.wait_status(held=1)
    dial = fate(lambda: rig.connect(source_port=5555))
    return dial == "refused", f"the rejected peer's dial was {dial}"


run(case)
