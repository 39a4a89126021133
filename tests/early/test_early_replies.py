"""Replies that leave before their session has its new socket."""
import os
import signal
import socket
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from early_bed import CROWD, EarlyBed, counts, kill_when_acknowledged, wait_for_input
from harness import HOST, Terminal, wait_until
from harness.network import HOST6
from harness.rig import program

sys.path += [str(Path(__file__).parents[1] / each) for each in ("steps", "tls")]
from script_bed import ScriptBed, closed_step_of  # noqa: E402
from tls_site import Site  # noqa: E402

# The filter allows a session 5 s without its socket.
pytestmark = pytest.mark.races_a_clock
VOUCH, PEEK, REPLY = "call-18", "call-80", "call-81"


@pytest.fixture
def bed(rig):
    rig.start_daemon()
    return EarlyBed(rig)


@pytest.mark.parametrize("path", ["ipv4", "ipv6", "no-options", "nat"])
def test_waiting_and_later_requests_are_answered_with_no_socket(rig, path):
    if path == "no-options":
        for option in ("timestamps", "sack", "window_scaling"):
            rig.net.terminal.sysctl(f"ipv4.tcp_{option}", 0)
    if path == "nat":
        rig.net.router.nft("""table ip nat {
            chain hiding {
                type nat hook postrouting priority 100; oifname to-host snat to 198.18.1.1; }
            chain strict { type filter hook forward priority 0; ct state invalid drop; }
            }""")
    rig.start_daemon()
    bed, capture = EarlyBed(rig, address=HOST6 if path == "ipv6" else HOST), rig.capture()
    terminal = bed.meet_outage(size=1200, reply=201)
    bed.start()
    terminal.receive_all()
    terminal.exchange(size=3000, reply=2501)  # Three segments.
    bed.crowd[-1].exchange()
    assert counts(rig) == (5, 0)
    bed.finish(terminal)
    capture.trace(terminal.socket).assert_only_stalled()
    assert rig.net.terminal.counters()["TcpInCsumErrors"] == 0


def test_inside_tls(rig):
    site = Site(rig)
    bed = EarlyBed(rig, *site.flags(), connect=lambda: Terminal(site.peer().shake_hands()))
    terminal = bed.meet_outage()
    bed.start()
    terminal.receive_all()
    terminal.exchange()
    assert counts(rig) == (2, 0)
    bed.finish(terminal)


def halting_script(rig, halt):
    return ScriptBed(rig, spawn=lambda *rest: rig.spawn(
        program("steps-script-halting"), *rest, env={"HALTED_CLOCK": str(halt)}))


def test_steps_answer_and_push_with_no_socket(rig):
    halt = rig.dir / "halt"
    bed = halting_script(rig, halt)
    one, two, *_ = [bed.client() for _ in range(CROWD)]
    kill_when_acknowledged(rig, bed.process)
    one.say(f"put a x -1;send {two.id} across")
    wait_for_input(rig, 1)
    halt.touch()
    bed.process = bed.spawn()
    assert (one.hear(), two.hear()) == ("ok;1", "across")
    assert counts(rig) == (2, 0)
    halt.unlink()
    rig.wait_status(held=0)
    assert two.ask("get a") == "x"


@pytest.mark.parametrize("ending", ["reset", "abort", "unheard"])
def test_a_closed_step_lists_a_reply_only_if_it_was_not_acknowledged(rig, ending):
    halt = rig.dir / "halt"
    bed = halting_script(rig, halt)
    one, two, *_ = [bed.client() for _ in range(CROWD)]
    kill_when_acknowledged(rig, bed.process)
    one.say("echo approved")
    wait_for_input(rig, 1)
    if ending == "unheard":
        rig.net.router.nft(f"""table ip deaf {{ chain forward {{ type filter hook forward priority 0
            tcp dport {one.socket.getsockname()[1]} drop; }}; }}""")
    halt.touch()
    bed.process = bed.spawn()
    wait_until(lambda: counts(rig) == (1, 0), "the reply")
    if ending != "unheard":
        assert one.hear() == "approved"
        one.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_QUICKACK, 1)
    one.reset() if ending == "reset" else two.ask(f"abort {one.id}")
    halt.unlink()
    assert closed_step_of(one, two).split("|")[2:] == (["9:a"] if ending == "unheard" else [])


@pytest.mark.parametrize("fault, is_sent", [
    ({"call": VOUCH, "step": 1}, False), ({"call": PEEK, "step": 1}, False),
    ({"text": "pay!pay!"}, False), ({"call": REPLY, "step": 0}, False),
    ({"call": REPLY, "step": 1}, True)], ids=["vouched", "read", "written", "confirmed", "sent"])
def test_the_replacement_may_die_at_each_step(rig, bed, monkeypatch, fault, is_sent):
    capture, terminal = rig.capture(), rig.terminal()
    terminal.exchange()
    kill_when_acknowledged(rig, bed.gateway)
    with monkeypatch.context() as patch:
        patch.setattr(os, "urandom", lambda size: b"pay!" * (size // 4))
        terminal.send()
    wait_for_input(rig, 64)
    bed.start(**fault)
    assert bed.gateway.wait() == -signal.SIGKILL
    assert counts(rig) == (is_sent, 0)
    capture.trace(terminal.socket).assert_no_ack_past(128 if is_sent else 64)
    terminal.send()
    bed.start()
    terminal.receive_all()
    bed.finish(terminal)
    capture.trace(terminal.socket).assert_only_stalled()


@pytest.mark.parametrize("then", ["nothing", "crash", "table-loss"])
def test_a_socket_repeats_a_lost_reply(rig, bed, then):
    capture, terminal = rig.capture(), bed.meet_outage()
    with rig.net.dropping("iifname to-host"):
        bed.start()
        wait_until(lambda: counts(rig) == (1, 0), "the reply")
        if then == "table-loss":
            rig.drop_state()
        if then == "crash":
            bed.gateway.kill()
            bed.start(halts=False)
    bed.finish(bed.crowd[0])
    terminal.exchange()
    ports = {terminal.socket.getsockname()[1]}
    assert not any("R" in each.flags for each in capture.segments() if each.destination[1] in ports)


def test_what_is_long_or_ends_gets_a_socket_at_once(rig, bed):
    upload, download, closing = bed.crowd[1:4]
    bed.meet_outage(download, reply=5000)
    upload.send(size=9000)
    closing.socket.shutdown(socket.SHUT_WR)
    bed.start()
    for each in upload, download:
        each.receive_all()
    assert closing.socket.recv(1) == b""
    bed.finish(upload, download)


def test_a_long_reply_goes_on_at_once_although_its_peer_has_all_that_was_stored(rig, bed):
    kill_when_acknowledged(rig, bed.gateway)
    rig.net.host.sysctl("ipv4.tcp_wmem", "4096 1000000 1000000")  # One write takes it all.
    bed.start(halts=False, call="long-send", step=1, signal=int(signal.SIGSTOP))
    rig.wait_status(live=CROWD)
    download = bed.crowd[1]
    download.send(reply=1_000_000)
    download.socket.recv(1, socket.MSG_PEEK)
    with ThreadPoolExecutor() as pool:
        reading = pool.submit(download.receive_all)  # The first part may not fit its window.
        kill_when_acknowledged(rig, bed.gateway)
        bed.start()
        reading.result()
    bed.finish(download)


def test_the_filter_ends_the_phase_whatever_the_owner_does(rig):
    rig.start_daemon()
    bed = EarlyBed(rig)
    terminal = bed.meet_outage()
    rig.set_hold(8)  # The phase lasts for a quarter of it.
    bed.start()
    terminal.receive_all()
    assert counts(rig) == (1, 0)

    def has_socket():
        terminal.exchange()
        return counts(rig)[1] == 1

    wait_until(has_socket, "the splice")
    bed.finish(terminal)


def test_they_stay_off_in_a_paced_recovery_unless_the_link_is_known_to_be_wide(rig):
    daemon, gateway = rig.start_daemon(), rig.start_gateway(workers=1)
    terminals = [rig.terminal() for _ in range(CROWD)]  # They show the link nothing.
    rig.wait_status(live=CROWD)
    assert gateway.terminate() == 0
    for each in terminals:
        each.send()
    daemon.wait_for("will be paced")
    rig.start_gateway(workers=1)
    for each in terminals:
        each.receive_all()
    assert counts(rig)[0] == 0
