"""TC4. In an outage the host's firewall begins to drop what the gateway's user sends to the terminals.

Nothing is sent around the host's own rules, so no reply may arrive. RULE=address drops all that goes
to them instead, and RULE=ipsec asks for a tunnel that has no keys. With CONTROL=1 the store has too
few sessions for early replies.
"""
import os
import sys
import time

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../again"))
from kit import CONTROL, rig, run

OUTPUT = "nft 'table inet wall { chain out { type filter hook output priority 0; %s drop; }; }'"
RULES = dict(
    user=OUTPUT % "meta skuid 0 ip daddr 198.18.0.2",
    address=OUTPUT % "ip daddr 198.18.0.2",
    ipsec="ip xfrm policy add dst 198.18.0.2 dir out tmpl proto esp mode transport",
)


def case(host):
    host.start_daemon()
    host.start_gateway()
    host.listening()
    crowd = rig.warm(200 if CONTROL else 600)
    time.sleep(1)
    host.kill("app")
    for each in crowd[:20]:
        each.ask()
    rig.sh(f"ip netns exec gw {RULES[os.environ.get('RULE', 'user')]}")
    host.start_gateway()
    fates = rig.exchange(crowd[:20], 3, ask=False)
    return "exact" not in fates, f"{fates.count('exact')} of {len(fates)} replies passed the rule"


run(case)
