"""Set-ups of the host, and faults of its daemon, that cost sessions."""
import contextlib
import os
import socket
import time
from pathlib import Path

import pytest

from harness import PORT, wait_until
from known import PROMPTLY, exchange_all, known_issue, served, start_python, wait_for_line


@known_issue("K43", "after a table loss, the filter's segments have a TTL of 64")
def test_the_ttl_of_a_held_session_outlasts_a_table_loss(rig, link, stage):
    """A peer that applies RFC 5082 drops any other."""
    peer, session = stage.script(link)
    session.keep_option(socket.IPPROTO_IP, socket.IP_TTL, 255)
    session.write(b"hello")
    session.wait_pumped(write_to=5)
    stage.crash()
    rig.drop_state()
    peer.listen()
    lives = []
    link.receivers.append(lambda raw: raw[0] >> 4 == 4 and lives.append(raw[8]))
    peer.send(b"pay")
    assert wait_until(lambda: lives, "an answer")[0] == 254


@known_issue("K43", "a limit on the rate of SYNs stops resumes, and `holdfast check` is silent")
def test_a_limit_on_syns_spares_resumes_or_is_named(rig):
    rig.net.host.nft("table inet site { chain input { type filter hook input priority 0;"
                     f" tcp dport {PORT} tcp flags == syn limit rate over 1/hour burst 3 packets"
                     " drop; }; }")
    rig.start_daemon()
    gateway = rig.start_gateway(workers=1)
    terminals = served(rig, 3, timeout=2 * PROMPTLY)
    if "site" not in rig.cli("check", "--config", rig.config_path, check=False).stdout:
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


@known_issue("K18", "in an outage, a peer that the firewall rejects completes its handshake",
             timing=True)
def test_a_peer_that_the_firewall_rejects_is_refused_in_an_outage(rig, stage):
    rig.net.host.nft("table inet site { chain input { type filter hook input priority 0;"
                     " tcp sport 5555 reject with tcp reset; }; }")
    stage.open().exchange()
    stage.crash()
    rig.wait_status(held=1)
    with pytest.raises(ConnectionRefusedError):
        rig.connect(source_port=5555)


@known_issue("D4", "ACKs escape by a new uplink if the gateway shares the daemon's control group",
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


@known_issue("G13", "while the daemon is away, ended sessions fill the table")
def test_ended_sessions_make_room_while_the_daemon_is_away(rig):
    daemon = rig.start_daemon(top="max_sessions = 32\ninput_copy_mib = 1", hold_seconds=1)
    rig.start_gateway(workers=1)
    daemon.kill()
    for _ in range(3):
        for each in served(rig, 16, timeout=PROMPTLY):
            each.finish()
        time.sleep(2)


OWNERS = """
import holdfast, os, resource, select, sys
resource.setrlimit(resource.RLIMIT_NOFILE, resource.getrlimit(resource.RLIMIT_NOFILE)[1:] * 2)
os.setuid(int(sys.argv[2]))
owners = [holdfast.Owner("user" + sys.argv[2], 1 + store) for store in range(250)]
print("joined")
poller = select.epoll()
for each in owners:
    poller.register(each, select.EPOLLIN)
by_fd = {each.fileno(): each for each in owners}
while True:
    for fd, _ in poller.poll():
        by_fd[fd].process_events()
"""


@known_issue("G12", "after a table loss, owners rejoin at the square of their number", timing=True)
def test_the_work_of_a_rejoin_grows_no_faster_than_the_owners(rig):
    users = range(61001, 61009)  # One user may have only 600 owners.
    daemon = rig.start_daemon(service="".join(
        f'[[service]]\nname = "user{user}"\nport = {user}\nuser = {user}\n' for user in users))

    def cpu_seconds():
        fields = Path(f"/proc/{daemon.pid}/stat").read_text().split()
        return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")

    def cost_of_a_table_loss_with(more_users):
        for user in more_users:
            wait_for_line(start_python(rig, OWNERS, str(user)), "joined")
        before = cpu_seconds()
        rig.drop_state()
        while True:  # Until the daemon is nearly idle.
            last = cpu_seconds()
            time.sleep(1)
            if cpu_seconds() - last < 0.1:
                return cpu_seconds() - before

    none, few, many = map(cost_of_a_table_loss_with, ([], users[:1], users[1:]))
    assert many - none < 1.25 * len(users) * (few - none)
