"""Set-ups of the host, and faults of its daemon, that cost sessions."""
from harness import PORT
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


@known_issue("G9", "no session is served under SYNPROXY", checks=4)
def test_sessions_resume_behind_a_syn_proxy(rig):
    rig.net.host.nft(f"""table inet site {{
        chain raw {{ type filter hook prerouting priority raw
                     tcp dport {PORT} tcp flags syn notrack; }}
        chain input {{ type filter hook input priority 0
                       tcp dport {PORT} ct state invalid,untracked \\
                           synproxy mss 1460 wscale 7 timestamp sack-perm
                       ct state invalid drop; }}; }}""")
    rig.net.host.sysctl("netfilter.nf_conntrack_tcp_loose", 0)
    plain = rig.start_gateway("--plain", store="plain", workers=1)
    served(rig, 1)[0].finish()
    plain.kill()
    rig.start_daemon()
    gateway = rig.start_gateway(workers=1)
    terminals = served(rig, 1, timeout=2 * PROMPTLY)
    gateway.kill()
    rig.start_gateway(workers=1)
    exchange_all(terminals)
