"""Set-ups of the host, and faults of its daemon, that cost sessions."""
import contextlib

from harness import PORT, wait_until
from known import PROMPTLY, exchange_all, known_issue, served


@known_issue("K43", "a limit on the rate of SYNs stops resumes")
def test_a_limit_on_syns_spares_resumes(rig):
    rig.net.host.nft("table inet site { chain input { type filter hook input priority 0;"
                     f" tcp dport {PORT} tcp flags == syn limit rate over 1/hour burst 3 packets"
                     " drop; }; }")
    rig.start_daemon()
    gateway = rig.start_gateway(workers=1)
    terminals = served(rig, 3, timeout=2 * PROMPTLY)
    gateway.kill()
    rig.start_gateway(workers=1)
    exchange_all(terminals)


@known_issue("G9", "no session resumes under SYNPROXY")
def test_sessions_resume_behind_a_syn_proxy(rig):
    rig.net.host.nft(f"""table inet site {{
        chain raw {{ type filter hook prerouting priority raw
                     tcp dport {PORT} tcp flags syn notrack; }}
        chain input {{ type filter hook input priority 0
                       tcp dport {PORT} ct state invalid,untracked \\
                           synproxy mss 1460 wscale 7 timestamp sack-perm
                       ct state invalid drop; }}; }}""")
    rig.net.host.sysctl("netfilter.nf_conntrack_tcp_loose", 0)
    rig.start_daemon()
    gateway = rig.start_gateway(workers=1)
    terminals = served(rig, 1, timeout=2 * PROMPTLY)
    gateway.kill()
    rig.start_gateway(workers=1)
    exchange_all(terminals)


@known_issue("D4", "ACKs escape by a new uplink if the gateway's control group cannot be guarded",
             timing=True)
def test_nothing_uncommitted_is_acknowledged_by_a_new_uplink(rig, stage):
    talk = stage.open()
    talk.exchange()
    stage.daemon.kill()
    rig.net.host.nft("flush ruleset")
    rig.net.router.ip(f"link add second up type veth peer eth1 netns {rig.net.host.path}",
                      "addr add 198.18.3.1/24 dev second")
    rig.net.host.ip("link set eth1 up", "addr add 198.18.3.2/24 dev eth1",
                    "route replace default via 198.18.3.1")
    talk.peer_sends(100)
    talk.app_reads(100)
    with contextlib.suppress(AssertionError):
        wait_until(lambda: talk.trace().acknowledged() > talk.committed, timeout=PROMPTLY)
    talk.assert_only_commits_acknowledged()
