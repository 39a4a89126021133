"""Crashes on an older kernel, and on stacked interfaces, where a packet meets two filters."""
import resource
import socket
from pathlib import Path

import pytest
from harness.network import HOST, HOST_MAC
from harness.rig import program
from harness.streams import receive


def crash_twice(rig, address=HOST, lose_table=False):
    """The second splice and the bulk transfer show that numbers are shifted exactly once."""
    capture, app = rig.capture(), rig.start_puppet(listen=address)
    peer = rig.connect(address)
    session = app.accept()
    assert session.protected
    offset = 0
    for _ in range(2):
        peer.sendall(b"debit;credit;")
        assert session.read(13) == b"debit;credit;"
        session.commit(offset + 6)
        app.kill()
        rig.wait_status(live=0, held=1)
        capture.trace(peer).assert_no_ack_past(offset + 6)
        if lose_table:
            rig.drop_state()
        app = rig.start_puppet(listen=None)
        session = app.resume(session.ticket, input=offset + 6)
        assert session.read(7) == b"credit;"
        offset += 13
        session.commit(offset)
    reply = bytes(range(256)) * 64
    session.write(reply)
    assert receive(peer, len(reply)) == reply
    capture.trace(peer).assert_only_stalled()


def test_a_session_survives_crashes(rig, address):
    rig.start_daemon()
    crash_twice(rig, address)


def test_a_session_survives_losing_the_table_too(rig):
    rig.start_daemon()
    crash_twice(rig, lose_table=True)


def test_the_gateway_survives_its_own_and_the_daemons_death(rig):
    daemon, gateway = rig.start_daemon(), rig.start_gateway()
    terminal = rig.terminal()
    terminal.exchange(100_000, 100_000)
    gateway.kill()
    daemon.kill()
    terminal.send()
    rig.start_daemon()
    rig.start_gateway()
    terminal.exchange(100_000, 100_000)
    terminal.finish()


def test_locked_memory_outlasts_the_loss_of_root(rig):
    """It is here because root in a guest may raise its own limits, as on a real host."""
    key = rig.dir / "key"
    key.write_bytes(bytes(range(32)))
    key.chmod(0o600)
    gateway = rig.spawn("prlimit", "--memlock=65536", program("holdfast-gateway"), "--plain",
                        "--listen", "127.0.0.1:7000", "--dir", rig.dir / "store", "--workers", "1",
                        "--store-key", key)
    gateway.wait_for("serving with")
    for process in gateway.pid, *gateway.children():
        assert resource.prlimit(process, resource.RLIMIT_MEMLOCK)[0] == resource.RLIM_INFINITY


def test_a_syn_cookie_loses_no_first_bytes(rig):
    """These kernels start such a socket at the first SEQ that they see, if it is near enough."""
    rig.net.host.sysctl("ipv4.tcp_syncookies", 2)
    rig.start_daemon()
    app = rig.start_puppet()
    with rig.net.dropping("tcp dport 7000 tcp flags & syn == 0"):
        peer = rig.connect(options=[(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)])
        peer.sendall(b"12")
    peer.sendall(b"50.00 EUR")
    session = app.accept(timeout=60)
    assert session.read(2, timeout=60) == b"12"
    session.commit(2)  # If these have waited for long, the rest is behind a zero window.
    assert session.read(9, timeout=60) == b"50.00 EUR"


def test_more_sessions_than_the_stock_backlog_holds_resume_at_once(rig):
    """The segments that the filter makes pass through the queue that this setting limits."""
    assert Path("/proc/sys/net/core/netdev_max_backlog").read_text() == "1000\n"
    rig.start_daemon()
    gateway = rig.start_gateway(workers=1)
    terminals = [rig.terminal(timeout=120) for _ in range(1200)]
    for each in terminals:
        each.send()
    for each in terminals:
        each.receive()
    gateway.kill()
    for each in terminals:
        each.send()
    rig.drop_state()
    rig.start_gateway(workers=1)
    for each in terminals:
        each.receive()


def use_vlan(net):
    net.router.ip("addr flush dev to-host scope global", "route flush dev to-host",
                  "link add link to-host name tagged up type vlan id 7",
                  "addr add 198.18.1.1/24 dev tagged", "addr add fd42:1::1/64 dev tagged")
    net.host.ip("link add link eth0 name upper type vlan id 7")


def use_bond(net):
    net.host.ip(f"link add upper address {HOST_MAC} type bond mode active-backup",
                "link set eth0 master upper")


@pytest.fixture(params=[use_vlan, use_bond], ids=["vlan", "bond"])
def stacked(rig, request):
    """The host's addresses are on the device "upper", which runs over eth0."""
    rig.net.host.ip("addr flush dev eth0", "link set eth0 down")
    request.param(rig.net)
    rig.net.host_up("upper")
    return rig


@pytest.mark.parametrize("interfaces", ["", 'interfaces = ["upper"]'], ids=["both", "upper"])
def test_a_session_survives_on_stacked_interfaces(stacked, interfaces):
    stacked.start_daemon(top=interfaces)
    crash_twice(stacked)


def test_covering_only_the_lower_interface_is_refused(stacked):
    config = stacked.write_config(top='interfaces = ["eth0"]')
    daemon = stacked.spawn(program("holdfast"), "daemon", "--config", config)
    assert daemon.wait() != 0
    assert "upper" in daemon.output()
