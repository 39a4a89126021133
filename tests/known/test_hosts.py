"""Set-ups of the host, and faults of its daemon, that cost sessions."""
import os
import socket
import time
from pathlib import Path

from harness import PORT, wait_until
from harness.hooks import EGRESS, Hook
from known import PROMPTLY, exchange_all, known_issue, served, start_python, wait_for_line


@known_issue("K30", "a program on loopback's egress hook stops the resume of a local peer")
def test_a_local_peer_resumes_beside_another_program_on_loopback(rig):
    rig.start_daemon()
    gateway = rig.start_gateway(workers=1)
    Hook(rig, EGRESS, "lo").add_rival()
    terminals = served(rig, 1, namespace=rig.net.host, timeout=2 * PROMPTLY)
    gateway.kill()
    rig.start_gateway(workers=1)
    exchange_all(terminals)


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


@known_issue("D8", "a running daemon does not replace a deleted file of version records")
def test_the_daemon_replaces_version_records_that_were_deleted(rig, stage):
    talk = stage.open()
    talk.exchange()
    records = rig.dir / "control.sock.gateway.records"
    records.unlink()
    wait_until(records.exists, "a new file", 2 * PROMPTLY)
    time.sleep(1)  # For the application to join again.
    talk.exchange()
    stage.suffer("crash-without-daemon")
    talk.verify()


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
