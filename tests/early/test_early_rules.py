"""An early reply gets round none of the host's input rules, and ordinary ones allow it."""
import json

import pytest
from early_bed import CROWD, EarlyBed, counts, wait_for_input
from harness import PORT, wait_until

pytestmark = pytest.mark.races_a_clock

STATEFUL = f"""table inet wall {{
    set blocked {{ type inet_service; }}
    chain input {{
        type filter hook input priority 0; policy drop
        iif lo accept
        tcp sport @blocked drop
        ct state established,related accept
        ct state invalid counter drop
        tcp flags != syn ct state new counter drop
        tcp dport {PORT} ct state new accept
    }}
}}"""


@pytest.mark.parametrize("outage", ["short", "long"])
def test_a_stateful_firewall_lets_them_through_and_the_splice_after_them(rig, outage):
    rig.net.host.nft(STATEFUL)
    rig.start_daemon()
    bed = EarlyBed(rig)
    terminal = bed.meet_outage()
    if outage == "long":
        wait_until(lambda: not rig.net.host.run("conntrack", "--dump", "--proto", "tcp"),
                   "conntrack to forget the old sockets", 60)
    bed.start()
    terminal.receive_all()
    terminal.exchange()
    terminal.exchange()
    assert counts(rig) == (3, 0)
    bed.finish(terminal)
    assert rig.net.host.nft("list table inet wall").count("counter packets 0 ") == 2


@pytest.mark.parametrize("block, unblock", [
    ("add element inet wall blocked {{ {0} }}", "flush set inet wall blocked"),
    ("insert rule inet wall input tcp sport {0} reject with tcp reset", "delete table inet wall"),
    ("insert rule inet wall input tcp sport {0} tcp flags & syn != 0 drop",
     "delete table inet wall")], ids=["set", "reject", "syns"])
def test_a_terminal_that_is_blocked_in_the_outage_is_not_served(rig, block, unblock):
    rig.net.host.nft(STATEFUL)
    rig.start_daemon()
    bed, capture = EarlyBed(rig), rig.capture()
    blocked = bed.meet_outage()
    bed.crowd[0].send()
    wait_for_input(rig, 128)
    rig.net.host.nft(block.format(blocked.socket.getsockname()[1]))
    bed.start(halts=False)
    bed.crowd[0].receive_all()
    bed.gateway.wait_for(f"resumed {CROWD} sessions")
    capture.trace(blocked.socket).assert_no_ack_past(64)
    assert rig.status()["uncommitted_bytes"] == 64
    rig.net.host.nft(unblock)
    bed.finish(blocked)
    capture.trace(blocked.socket).assert_only_stalled()


def wait_for_splice(rig):
    """The owner has then looked at the terminal's request, and has left it to a socket."""
    wait_until(lambda: json.loads(rig.cli("status", "--json").stdout)["counters"]["spliced"],
               "the attempt at a splice")


def test_a_rule_that_passes_only_syns_stops_them(rig):
    rig.net.host.nft(STATEFUL)
    rig.start_daemon()
    bed = EarlyBed(rig)
    blocked = bed.meet_outage()
    rig.net.host.nft(f"insert rule inet wall input tcp sport {blocked.socket.getsockname()[1]} "
                     "tcp flags & syn == 0 drop")
    bed.start()
    wait_for_splice(rig)
    assert counts(rig)[0] == 0
    rig.net.host.nft("delete table inet wall")
    bed.finish(blocked)


def test_a_terminal_that_is_blocked_after_an_early_reply_gets_no_other(rig):
    rig.net.host.nft(STATEFUL)
    rig.start_daemon()
    bed, capture = EarlyBed(rig), rig.capture()
    blocked = bed.meet_outage()
    bed.start()
    blocked.receive_all()
    assert counts(rig) == (1, 0)
    rig.net.host.nft(f"add element inet wall blocked {{ {blocked.socket.getsockname()[1]} }}")
    blocked.send()
    wait_for_splice(rig)
    assert counts(rig)[0] == 1
    capture.trace(blocked.socket).assert_no_ack_past(128)
    rig.net.host.nft("flush set inet wall blocked")
    bed.finish(blocked)
