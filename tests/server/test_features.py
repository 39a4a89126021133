"""What the server layer offers a handler, through testbed.cpp's line protocol and crashes."""
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import expect_reset, wait_until
from testbed import UPSTREAM, Bed, Client, listen_upstream


@pytest.fixture
def bed(rig):
    return Bed(rig)


def send_until_blocked(client, line):
    """Returns the number of whole lines sent, and the rest of the last."""
    client.socket.settimeout(1)
    sent = 0
    with pytest.raises(TimeoutError):
        while sent < 200 << 20:
            sent += client.socket.send(line[sent % len(line):])
    client.socket.settimeout(20)
    return sent // len(line), line[sent % len(line):]


def test_state_and_a_partial_line_survive(bed):
    client = bed.client()
    client.socket.sendall(b"count\ncou")
    assert client.hear() == "1"
    bed.crash()
    assert client.ask("nt") == "2"


def test_sending_to_another_session_unprompted(bed):
    listener, speaker = bed.client(), bed.client()
    listener_id = listener.ask("id")
    bed.crash()
    speaker.say(f"tell {listener_id} hello")
    assert listener.hear() == "hello"


def test_task_posted_from_another_thread(bed):
    assert bed.client().ask("post later") == "later"


def test_timer_survives_a_crash_and_fires_once(bed):
    client = bed.client()
    started = time.monotonic()
    assert client.ask("timer 1000", "echo set") == "set"
    bed.crash()
    assert client.hear() == "tick"
    assert time.monotonic() - started > 0.99
    bed.crash()
    assert client.ask("echo next") == "next"


def test_on_drain_follows_when_stored_output_leaves_a_recovered_session_no_room(bed):
    client = bed.client()
    text = "x" * 100_000
    assert client.ask(f"echo {text}") == text
    assert client.ask("tick-on-resume", "echo set") == "set"
    bed.crash()  # on_resume runs before the splice has shown that the peer has it all.
    assert client.hear() == "tick"


def test_cancelled_timer_stays_cancelled(bed):
    client = bed.client()
    assert client.ask("timer 2000", "cancel", "echo cancelled") == "cancelled"
    bed.crash()
    time.sleep(2.2)
    assert client.ask("echo next") == "next"


def test_pause_closes_the_window_and_loses_nothing(bed):
    client, other = bed.client(), bed.client()
    client_id = client.ask("id", "pause")
    whole, rest = send_until_blocked(client, b"count " + b"x" * 1000 + b"\n")
    other.say(f"unpause {client_id}")
    client.socket.sendall(rest)
    assert [client.hear() for _ in range(whole + 1)] == [str(n + 1) for n in range(whole + 1)]


def test_a_peer_that_does_not_read_is_made_to_wait_across_a_crash(bed):
    client = bed.client()
    whole, rest = send_until_blocked(client, b"echo " + b"x" * 1000 + b"\n")
    bed.crash()
    for _ in range(whole):
        assert client.hear() == "x" * 1000
    client.socket.sendall(rest)
    assert client.hear() == "x" * 1000
    assert client.ask("count") == "1"


def test_input_goes_on_after_a_half_close_and_a_crash(bed):
    client = bed.client()
    assert client.ask("echo last", "half-close") == "last"
    assert client.lines.read() == ""
    bed.crash()
    client.say("record afterwards")
    client.socket.shutdown(socket.SHUT_WR)
    wait_until(lambda: len(bed.records()) == 2, "the record and the close")
    assert bed.records()[0] == "afterwards"
    bed.rig.wait_status(live=0, held=0)


def test_the_handler_hears_of_the_end_once_with_what_is_left(bed):
    client = bed.client()
    assert client.ask("count") == "1"
    bed.process.kill()
    client.socket.sendall(b"count\nleft over")
    client.socket.shutdown(socket.SHUT_WR)
    bed.start()
    assert client.lines.read() == "2\nbye left over\n"


def test_close_sends_what_was_queued_and_discards_further_input(bed):
    client = bed.client()
    client.say("echo last", "close", "echo never")
    assert client.lines.read() == "last\n"


@pytest.mark.parametrize("sent", [b"abort\n", b"throw\n", b"half-close\necho late\n",
                                  b"x" * (1 << 20)], ids=["abort", "throw", "misuse", "too long"])
def test_one_session_is_reset_and_stays_gone(bed, sent):
    victim, other = bed.client(), bed.client()
    victim.socket.sendall(sent)
    assert expect_reset(victim.socket) == b""
    wait_until(lambda: len(bed.records()) == 1, "on_close")
    bed.crash()
    assert other.ask("count") == "1"
    bed.rig.wait_status(live=1, held=0)


@pytest.mark.parametrize("poison", ["crash", "die"])
@pytest.mark.parametrize("stored", [True, False])
def test_a_message_that_crashes_the_handler_costs_only_its_session(bed, stored, poison):
    others = [bed.client() for _ in range(10)]
    assert [other.ask("count") for other in others] == ["1"] * 10
    if not stored:
        bed.process.freeze()
    # A new connection would wait behind the poison of its own address.
    poisoners = [bed.client(), Client(bed.rig.connect(namespace=bed.rig.net.router))]
    for poisoner in poisoners:
        assert not stored or poisoner.ask("count") == "1"
    for poisoner in poisoners:
        poisoner.say(poison)
    bed.process.thaw()
    verdicts = [f"{each.socket.getsockname()[1]} keeps taking the process down"
                for each in poisoners]
    wait_until(lambda: all(each in bed.process.output() for each in verdicts), "both verdicts")
    assert [other.ask("count") for other in others] == ["2"] * 10
    assert bed.process.output().count("was killed by signal") == {"crash": 4, "die": 24}[poison]
    bed.process.kill()
    bed.start(env={"FLAW": "is mended"})
    assert [each.hear() for each in poisoners] == ["2" if stored else "1"] * 2


def test_records_wait_for_a_stopped_reader_and_then_hold_up_input(bed):
    (bed.rig.dir / "store.hold").touch()
    client = bed.client()
    whole, rest = send_until_blocked(client, b"record " + b"x" * 1000 + b"\n")
    wait_until(lambda: list(bed.rig.dir.glob("store/*/records-*")), "a records file")
    bed.crash()
    (bed.rig.dir / "store.hold").unlink()
    client.socket.sendall(rest)
    assert client.ask("record last", "count") == "1"
    wait_until(lambda: bed.records()[-1:] == ["last"], "the reader")
    assert bed.records() == ["x" * 1000] * (whole + 1) + ["last"]
    wait_until(lambda: not list(bed.rig.dir.glob("store/**/records-*")), "the files to go")


def test_forwarding_to_an_upstream_happens_exactly_once_through_crashes(rig):
    listener = listen_upstream(rig)
    bed = Bed(rig, UPSTREAM)
    upstream, client = Client(listener.accept()[0]), bed.client()

    def keep_crashing():
        for _ in range(15):
            time.sleep(0.05)
            bed.crash()

    with ThreadPoolExecutor(1) as pool:
        crashes = pool.submit(keep_crashing)
        number = 0
        while not crashes.done():
            client.say(f"forward {number}")
            forwarded = upstream.hear()
            assert forwarded.split()[2] == str(number)
            upstream.say(forwarded)
            assert client.hear() == str(number)
            number += 1
    crashes.result()
    listener.setblocking(False)
    with pytest.raises(BlockingIOError):
        listener.accept()


def test_an_upstream_that_is_down_or_leaves_is_connected_again(rig):
    bed = Bed(rig, UPSTREAM)
    client = bed.client()
    client.say("forward early")
    wait_until(lambda: "cannot reach" in bed.process.output(), "a failed attempt")
    listener = listen_upstream(rig)
    first = Client(listener.accept()[0])
    assert first.hear().endswith(" early")
    first.socket.shutdown(socket.SHUT_WR)
    second = Client(listener.accept()[0])
    client.say("forward again")
    assert second.hear().endswith(" again")
