"""States that several files put a conversation in."""
import contextlib
import fcntl
import itertools
import socket
import struct
import termios
import time
from types import SimpleNamespace

from harness import pattern, wait_until

SMALL_RECEIVE_BUFFER = (socket.SOL_SOCKET, socket.SO_RCVBUF, 8192)
NO_DELAY = (socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
KEEP_ALIVE = [(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1),
              (socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 1),
              (socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 1),
              (socket.IPPROTO_TCP, socket.TCP_KEEPCNT, 3)]
TCP_OPTIONS = ("window_scaling", "sack", "timestamps")
COMBINATIONS = [each for size in range(4) for each in itertools.combinations(TCP_OPTIONS, size)]


def set_tcp_options(namespace, enabled):
    for option in TCP_OPTIONS:
        namespace.sysctl(f"ipv4.tcp_{option}", int(option in enabled))


def unacknowledged(peer):
    return struct.unpack("i", fcntl.ioctl(peer, termios.TIOCOUTQ, b"\0" * 4))[0]


def timers_of(peer):
    """Its retransmission timeout and smoothed round trip, in seconds."""
    info = peer.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 72)
    timeout, round_trip = struct.unpack("8xI56xI", info)
    return SimpleNamespace(timeout=timeout / 1e6, round_trip=round_trip / 1e6)


def reset_by(peer):
    peer.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    peer.close()


def idle(talk):
    wait_until(lambda: unacknowledged(talk.peer) == 0, "the peer's input to be acknowledged")


def input_in_flight(talk):
    """The commit point is inside a segment, and some of the rest has not been read."""
    talk.peer_sends(5000)
    talk.app_reads(3000)
    talk.app_commits(talk.read - 1777)


def peer_window_closed(talk, count=1 << 20):
    """The peer needs SMALL_RECEIVE_BUFFER."""
    talk.app_writes(count)
    wait_until(lambda: talk.trace().from_peer[-1].window == 0, "the peer's window to close")


def our_window_closed(talk):
    """The application pauses, and commits all that the window still let in."""
    talk.session.pause()
    talk.session.pump(read_to=2**60, write_to=talk.written)
    talk.peer.setblocking(False)

    def closed():
        with contextlib.suppress(BlockingIOError):
            talk.sent += talk.peer.send(pattern(talk.sent, talk.sent + 200_000))
        last = talk.trace().to_peer[-1]
        return last.window == 0 and last.ack == talk.session.progress()[0] < talk.sent

    wait_until(closed, "our window to close")
    time.sleep(0.1)
    talk.session.pump(write_to=talk.written)
    talk.read = talk.committed = talk.session.progress()[0]


def both_windows_closed(talk):
    peer_window_closed(talk)
    our_window_closed(talk)


STATES = [idle, input_in_flight, peer_window_closed, our_window_closed, both_windows_closed]


def say(peer, session, count, commit=True):
    """A scripted peer sends the pattern's next bytes, and the application reads them."""
    data = pattern(peer.snd_nxt, peer.snd_nxt + count)
    peer.send(data)
    assert session.read(count) == data
    if commit:
        session.commit(peer.snd_nxt)
        peer.expect(ack=peer.snd_nxt)


def answer(peer, session, count):
    """The application writes the pattern's next bytes, and a scripted peer acknowledges them."""
    end = len(peer.stream) + count
    session.write(pattern(len(peer.stream), end))
    peer.expect_stream(pattern(0, end))
    session.wait_pumped(write_to=end)


def ignore_output(peer, session, count):
    """The application writes its first bytes, and a scripted peer stops receiving before them."""
    peer.attentive = False
    session.write(pattern(0, count))
    peer.expect(end=count)


def carries_on(peer, session):
    say(peer, session, 100)
    answer(peer, session, 100)
    peer.trace().assert_only_stalled()


def spliced(stage, link, **options):
    """A scripted session on its second socket, with 100 bytes done each way."""
    peer, session = stage.script(link, **options)
    carries_on(peer, session)
    session = stage.replace(session, input=100, output_end=100)
    peer.listen()
    return peer, session
