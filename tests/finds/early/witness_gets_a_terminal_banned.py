"""TC8. The host bans an address that sends a segment without SYN which conntrack takes for new.

The gateway is killed, and returns after 12 s. No terminal has sent such a segment, so each must get
its reply. With CONTROL=1 the store has too few sessions for early replies.
"""
import os
import sys
import time

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../again"))
from kit import CONTROL, rig, run

RULES = """table inet wall { set banned { type ipv4_addr; flags dynamic; }; chain in { type filter hook input priority 0;
    iif lo accept; ip saddr @banned drop; tcp flags != syn ct state new add @banned { ip saddr } drop; }; }"""


def case(host):
    rig.sh(f"ip netns exec gw nft '{RULES}'")
    host.start_daemon()
    host.start_gateway()
    host.listening()
    crowd = rig.warm(200 if CONTROL else 600)
    time.sleep(1)
    host.kill("app")
    for each in crowd[:20]:
        each.ask()
    time.sleep(12)
    host.start_gateway()
    fates = rig.exchange(crowd[:20], 5, ask=False)
    banned = "198.18.0.2" in rig.sh("ip netns exec gw nft list set inet wall banned")
    return set(fates) == {"exact"}, f"{rig.tally(fates)}; the terminals' address is {'banned' if banned else 'not banned'}"


run(case)
