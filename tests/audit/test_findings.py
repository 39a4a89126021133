"""What the independent check has found, each cut down to one kind of terminal and one fault."""
import contextlib
import errno
import json
import random
import socket
import struct
import sys
import time
import zlib
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness.network import HOST, PORT
from harness.process import wait_until

from audit.faults import Faults
from audit.operations import TCX_EGRESS, TCX_INGRESS, is_hooked, reload_with, unhook
from audit.peer import Peer
from audit.running import run_trial
from audit.trials import Trial
from audit.world import World, preloading, python_program
from verdicts import assert_no_finding


def test_a_tiny_window_reopens_after_a_lost_table(tmp_path):
    """A Linux peer that gets a segment larger than its whole window never opens it again."""
    trial = Trial([[Faults.kill_and_drop_state]], habits=["tiny-buffers"])
    assert_no_finding(run_trial(trial, "1", tmp_path, terminals=90, seconds=8))


def test_handshakes_survive_a_move_of_the_table(tmp_path):
    trial = Trial([[Faults.reload]], habits=["churn", "one-shot"], keepalive=[10, 5, 5])
    assert_no_finding(run_trial(trial, "1", tmp_path, terminals=600, seconds=15))


def test_no_session_is_reset_when_the_ruleset_is_flushed(tmp_path):
    """These terminals keep the filter making segments of its own, which the rules route."""
    def flush_again_and_again(faults):
        for _ in range(20):
            faults.flush_firewall()
            time.sleep(0.2)

    trial = Trial([[flush_again_and_again]], habits=["one-byte", "brief"])
    assert_no_finding(run_trial(trial, "1", tmp_path, terminals=150, seconds=6))


def test_impatient_peers_are_answered_during_a_slow_move_of_the_table(tmp_path):
    trial = Trial([[Faults.slow_reload]], habits=["idle"], keepalive=[2, 1, 3])
    assert_no_finding(run_trial(trial, "1", tmp_path, terminals=30, seconds=10))


def test_unsent_output_and_its_end_survive_two_lost_tables_and_a_crash(world):
    peer = Peer(world)
    peer.link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 30_000)
    peer.ask(reply=200_000)
    peer.link.shutdown(socket.SHUT_WR)
    time.sleep(1)
    world.gateway.kill()
    assert world.holdfast("drop-state", "--yes").returncode == 0
    world.start_gateway()
    time.sleep(1)  # The session is resumed by now.
    assert world.holdfast("drop-state", "--yes").returncode == 0
    time.sleep(1)
    world.gateway.kill()
    world.start_gateway()
    peer.answer()
    assert len(peer.replies.read()) == 200_000 - 16


def test_a_request_that_ends_in_urgent_data_is_answered(world):
    """A read stops short at the urgent mark, although the socket has more."""
    peer, frame = Peer(world), struct.pack(">IIQ", 20, 0, 16) + b"body"
    peer.link.settimeout(10)
    peer.crc = zlib.crc32(frame, peer.crc)
    peer.link.sendall(frame, socket.MSG_OOB)
    peer.answer()


def test_a_silent_peer_is_reset_although_the_interface_was_replaced(world):
    peer = Peer(world)
    peer.link.settimeout(30)
    time.sleep(0.5)
    world.gateway.kill()
    world.network.replace_link()
    world.network.host_up()
    peer.assert_reset()


def test_the_newer_of_two_tickets_for_one_port_survives_a_lost_table(world):
    """Each is in a store of its own here, which fixes the order in which they are presented."""
    old = Peer(world, port=20_000)
    world.gateway.kill()
    old.link.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    old.replies.close()
    old.link.close()
    stores = [world.store, world.folder / "other"]
    world.store = stores[1]
    world.start_gateway("--accept-loss")
    wait_until(world.is_listening, "the listener")
    new = Peer(world, port=20_000)
    world.gateway.kill()
    assert world.holdfast("drop-state", "--yes").returncode == 0
    for world.store in stores:
        world.start_gateway()
        time.sleep(1)
    new.exchange()


def test_a_window_still_shuts_after_keep_alives_and_two_lost_tables(patient_world):
    """A peer takes a window only from a segment whose SEQ is the highest that it has seen."""
    world, peer = patient_world, Peer(patient_world)
    peer.link.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    for option, value in (socket.TCP_KEEPIDLE, 1), (socket.TCP_KEEPINTVL, 1):
        peer.link.setsockopt(socket.IPPROTO_TCP, option, value)
    assert world.holdfast("drop-state", "--yes").returncode == 0
    time.sleep(6)
    peer.link.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 0)
    assert world.holdfast("drop-state", "--yes").returncode == 0
    wait_until(lambda: '"live"' in world.holdfast("sessions", "--json").stdout, "its entry")
    world.gateway.kill()
    peer.ask()
    wait_until(lambda: peer.window() == 0, "the window to shut", 12)
    world.start_gateway()
    peer.answer()


def test_a_peer_whose_next_retry_comes_after_the_hold_time_survives_a_lost_table(world):
    """It retries 13 s and 26 s after it asks, and answers every probe in between."""
    peer = Peer(world)
    world.gateway.freeze()
    peer.ask()
    time.sleep(14)
    world.gateway.kill()
    assert world.holdfast("drop-state", "--yes").returncode == 0
    world.start_gateway()
    peer.answer()


def test_a_peer_on_its_last_retry_survives_a_table_lost_under_a_live_owner(patient_world):
    """It retries 13 s and 26 s after it asks, and gives up instead if its window is open."""
    world = patient_world
    world.network.terminal.sysctl("ipv4.tcp_retries2", 5)
    peer = Peer(world)
    world.gateway.kill()
    assert world.holdfast("drop-state", "--yes").returncode == 0
    peer.ask(bytes(10_000))
    time.sleep(8)
    world.start_gateway()
    time.sleep(3)
    with world.network.dropping("meta length > 200"):  # Its last retry but one.
        time.sleep(4)
    assert world.holdfast("drop-state", "--yes").returncode == 0
    peer.answer()


def test_a_live_owner_restores_the_table_while_old_hooks_are_still_being_removed(patient_world):
    world, peer = patient_world, Peer(patient_world)
    world.daemon.kill()
    world.start_daemon(*preloading("slow-hooks"), "AUDIT_HOOK_MS=2000")
    peer.link.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 5000)
    with ThreadPoolExecutor() as pool:
        dropping = pool.submit(world.holdfast, "drop-state", "--yes")
        while not dropping.done():
            peer.exchange()
            time.sleep(0.1)


def lose_gateway_and_table(world):
    world.gateway.kill()
    assert world.holdfast("drop-state", "--yes").returncode == 0
    world.start_gateway()


@pytest.mark.parametrize("loss", ["drop-state", "kernel"])
def test_a_redial_is_not_taken_for_the_closed_session_that_a_record_names(world, loss):
    """Neither gateway nor daemon learns of the close. The new connection has no record."""
    world.network.terminal.sysctl("ipv4.tcp_max_tw_buckets", 0)
    old = Peer(world, port=20_000)
    world.daemon.kill()
    with world.network.dropping(f"tcp sport {PORT}"):
        old.link.shutdown(socket.SHUT_WR)
        wait_until(lambda: world.network.host.run("ss", "-Htn", "state", "last-ack"), "its FIN")
        world.gateway.freeze()
    assert old.replies.read() == b""
    old.replies.close()
    old.link.close()
    wait_until(lambda: not world.network.terminal.run("ss", "-Htan"), "the port to be free")
    new = Peer(world, port=20_000, silent=True)
    new.ask()
    if loss == "kernel":
        Faults(world, random.Random()).reboot()
    else:
        world.start_daemon()
        lose_gateway_and_table(world)
    new.link.settimeout(world.hold_seconds + 20)
    new.assert_reset()


def test_a_fin_that_arrives_as_a_stream_checks_its_socket_is_no_misuse(tmp_path):
    trial = Trial([[Faults.look]], gateways=(python_program("stream_gateway"),),
                  habits=["brief", "one-byte"])
    assert_no_finding(run_trial(trial, "1", tmp_path, terminals=900, seconds=8))


def test_an_icmp_error_does_not_end_a_stream_whose_input_has_ended(tmp_path):
    trial = Trial([[Faults.lose_route]], gateways=(python_program("stream_gateway"),),
                  habits=["one-shot"], push_ms=100)
    assert_no_finding(run_trial(trial, "1", tmp_path, terminals=60, seconds=6))


@pytest.mark.parametrize("keys", ["drain = true\n", ""], ids=["unprotected", "ended"])
def test_an_earlier_sessions_entry_does_not_keep_a_terminal_out_in_an_outage(patient_world, keys):
    world, held = patient_world, Peer(patient_world)
    reload_with(Faults(world, random.Random()), keys)
    old = Peer(world, port=20_000)
    reload_with(Faults(world, random.Random()), "")
    world.gateway.kill()
    old.link.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    old.replies.close()
    old.link.close()
    new = Peer(world, port=20_000, silent=True)
    world.start_gateway()
    new.exchange()
    held.exchange()


def test_a_session_that_closed_in_an_outage_does_not_come_back_with_a_new_table(patient_world):
    world, peer = patient_world, Peer(patient_world)
    with world.network.dropping(f"tcp dport {PORT} tcp flags == ack"):
        peer.link.shutdown(socket.SHUT_WR)
        assert peer.replies.read(1) == b""
        world.gateway.freeze()
    wait_until(lambda: not world.network.host.run("ss", "-Htn", "state", "last-ack"), "its ACK", 60)
    world.gateway.kill()
    world.start_gateway()
    wait_until(lambda: "serving with 3" in world.gateway.output(), "the recovery")
    assert world.holdfast("drop-state", "--yes").returncode == 0
    assert json.loads(world.holdfast("sessions", "--json").stdout) == []


def test_an_owner_whose_listener_a_successor_has_closed_hears_that_it_is_fenced(world):
    world.gateway.terminate()
    program = world.spawn(world.network.host, "owners", *python_program("")[:2], sys.executable,
                          "-c", f"""if True:
        import select, holdfast
        old = holdfast.Owner("gateway", store_id=1)
        listener = old.listen("0.0.0.0:{PORT}")
        new = holdfast.Owner("gateway", store_id=1, if_taken=holdfast.IfTaken.TAKE_OVER)
        kept = new.listen("0.0.0.0:{PORT}")
        select.select([listener], [], [])
        try:
            old.accept(listener)
        except holdfast.Error as error:
            assert error.status == holdfast.Status.FENCED, error
            print("fenced")
        """)
    assert program.wait(60) == 0 and program.output() == "fenced\n", program.output()


def test_a_daemon_may_die_between_the_two_hooks_of_a_new_interface(patient_world):
    """Some peer speaks just as the next daemon has added the second hook."""
    world, peers = patient_world, [Peer(patient_world) for _ in range(100)]
    world.daemon.kill()
    world.start_daemon(*preloading("slow-hooks"), "AUDIT_HOOK_MS=1000")
    world.network.replace_link()
    wait_until(lambda: any(is_hooked(world.network, hook) for hook in (TCX_INGRESS, TCX_EGRESS)))
    world.daemon.kill()
    world.host_up()
    world.start_daemon(*preloading("slow-hooks"), "AUDIT_HOOK_MS=300", wait=False)
    for peer in peers:
        peer.ask()
        time.sleep(0.03)
    for peer in peers:
        peer.answer()
    wait_until(lambda: world.holdfast("status").returncode == 0, "the daemon")
    for peer in peers:
        peer.exchange()


def test_half_a_frame_is_acknowledged_through_a_new_interface_without_a_retry(patient_world):
    """The daemon needs a moment to follow the route, so each peer tries a second after the last."""
    world, peers = patient_world, [Peer(patient_world) for _ in range(15)]
    time.sleep(0.5)
    world.network.replace_link()
    world.host_up()

    def needs_no_retry(peer):
        peer.link.send(b"\0")
        time.sleep(1)
        info = peer.link.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 104)
        return struct.unpack("24xI72xI", info) == (0, 0)  # tcpi_unacked, tcpi_total_retrans

    assert any(map(needs_no_retry, peers))


def replace_interface(world):
    world.network.replace_link()
    world.host_up()
    with world.network.terminal.open_socket() as knock:
        knock.settimeout(20)
        assert knock.connect_ex((HOST, PORT + 1)) == errno.ECONNREFUSED  # The link works.


def detach_ingress(world):
    unhook(world.network, TCX_INGRESS)


@pytest.mark.parametrize("uncover", [replace_interface, detach_ingress])
def test_a_redial_into_time_wait_that_misses_the_filter_is_protected(tmp_path_factory, uncover):
    """A handshake that began before the filter came would end unprotected."""
    with contextlib.closing(World(tmp_path_factory.mktemp("w"))) as world:
        world.gateways = [python_program("stream_gateway")]
        world.start()
        first = Peer(world, 20000)
        first.link.sendall(struct.pack(">IIQ", 16, 1, 16))  # The gateway closes first.
        first.replies.read()
        first.replies.close()
        first.link.close()
        wait_until(lambda: ":20000" in world.network.host.run("ss", "-tn", "state", "time-wait"))
        lose_gateway_and_table(world)
        wait_until(world.is_listening, "the listener")
        Peer(world)
        world.daemon.freeze()
        uncover(world)
        with ThreadPoolExecutor() as pool:
            redial = pool.submit(Peer, world, 20000)
            time.sleep(0.5)
            half_open = world.network.host.run("ss", "-Htn", "state", "syn-recv")
            connected = world.network.terminal.run("ss", "-Htn", "state", "established")
            world.daemon.thaw()
            assert redial.result().number == 1 and ":20000" not in connected
        assert not half_open or uncover is detach_ingress  # The firewall cannot stop that SYN.
        listed = json.loads(world.holdfast("sessions", "--json").stdout)
        assert [each["state"] for each in listed if each["peer"].endswith(":20000")] == ["live"]


def test_a_flushed_firewall_opens_no_interface_that_the_filter_has_yet_to_cover(patient_world):
    """The daemon is busy with the hooks, and the gateway commits nothing."""
    world, peer = patient_world, Peer(patient_world)
    world.daemon.kill()
    world.start_daemon(*preloading("slow-hooks"), "AUDIT_HOOK_MS=2000")
    world.gateway.freeze()
    world.network.replace_link()
    world.host_up()
    world.network.host.nft("flush ruleset")
    peer.ask()
    time.sleep(1.5)
    info = peer.link.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 28)
    assert struct.unpack("24xI", info) == (1,)  # tcpi_unacked
    world.gateway.thaw()
    peer.answer()


def test_a_syn_that_misses_the_filter_in_an_outage_is_dropped_not_refused(patient_world):
    world = patient_world
    Peer(world).exchange()  # With no session to wait for, a refusal is right.
    world.gateway.kill()
    wait_until(lambda: not world.is_listening(), "the listeners to go")
    world.daemon.freeze()
    detach_ingress(world)
    with world.network.terminal.open_socket() as link, pytest.raises(TimeoutError):
        link.settimeout(1.5)
        link.connect((HOST, PORT))
