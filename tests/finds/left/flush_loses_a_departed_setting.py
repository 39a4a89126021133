"""D7. A translated connection came in under `unprotectable = "serve"`, which then leaves the file.
The ruleset is loaded afresh while no daemon runs.

The connection must go on once the daemon is back. With CONTROL=1 the setting stays in the file.
"""
from case import CONTROL, fate, run, served
from harness import PORT

RULESET = f"""flush ruleset
table inet site {{ chain translate {{
    type nat hook prerouting priority -100; tcp dport 443 redirect to :{PORT}; }}; }}"""


def case(rig):
    rig.net.host.nft(RULESET)
    daemon = rig.start_daemon(service='unprotectable = "serve"')
    rig.start_gateway(address="::")
    terminal = served(rig, port=443)
    if not CONTROL:
        rig.write_config()
        rig.cli("reload")
    terminal.exchange()
    daemon.kill()
    rig.net.host.nft(RULESET)
    rig.start_daemon()
    seen = fate(terminal.exchange)
    return seen == "served", f"the terminal was {seen}"


run(case)
