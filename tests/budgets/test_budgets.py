"""What a request, a connection and a recovery may cost, in counts that no clock can disturb.

A budget is for each session, and what it does not name may not happen for each session at all.
Requests and connections come one at a time, so no machine can batch them worse. A change that
raises a count has to raise it here, with its reason. One that lowers a count should lower it here.
"""
import math
import time

import pytest
from harness import HOST, PORT, wait_until
from harness.network import endpoint
from harness.rig import program
from harness.scripted import ScriptedPeer
from harness.segment import SACK_PERMITTED, TIMESTAMPS
from harness.terminal import Terminal
from meter import PATIENCE, MeteredFront, MeteredGateway

REQUEST = {"recvfrom": 1, "sendto": 1, "datagram": 1, "filter.look": 1, "allocation": 15}
CONNECTION = {  # With its first request.
    "accept4": 3, "getsockname": 1, "getpeername": 2, "getsockopt": 13, "setsockopt": 3, "fcntl": 6,
    "epoll_ctl": 1, "recvfrom": 1, "sendto": 1, "datagram": 8, "filter.claim": 1, "filter.look": 4,
    "filter.survey": 2, "filter.owe": 2, "allocation": 56}
# In a recovery the loop reads its own times at each sleep, which is up to the scheduler.
OF_THE_PHASES = dict.fromkeys(["pread64", "clock_gettime"], math.inf)
IDLE_RECOVERY = OF_THE_PHASES | {
    "socket": 1, "setsockopt": 7, "getsockopt": 4, "bind": 1, "connect": 1, "epoll_ctl": 1,
    "filter.describe": 3, "filter.owe": 2, "filter.arm": 1, "filter.settle": 1, "filter.look": 1,
    "allocation": 25}
WAITING_RECOVERY = IDLE_RECOVERY | {
    "sendto": 1, "filter.fetch": 1, "filter.owe": 5, "filter.look": 2, "filter.update": 1,
    "allocation": 38,
    # A session may get an early reply or a socket first, so this allows for both. A second peek
    # sees the reply's ACK.
    "filter.vouch": 1, "filter.peek": 2, "filter.reply": 1, "datagram": 1}
EARLY_REQUEST = OF_THE_PHASES | {  # A session's first, while it has no socket.
    "filter.vouch": 1, "filter.peek": 1, "filter.reply": 1, "filter.owe": 2, "filter.look": 1,
    "datagram": 6}
OF_THE_TEST = dict.fromkeys(["access", "allocation"], math.inf)  # Its halted clock and faults.

# A lone request is stored and acknowledged before the server has it, so it is a debt for a while.
# The threads ring each other and look for other parts as often as they happen to. A visit that has
# waited long starts a thread, and eight of the allocations are for that.
OF_THE_THREADS = dict.fromkeys(["write", "epoll_wait", "newfstatat", "accept4", "clone3", "mmap",
                                "rt_sigprocmask", "munmap", "mprotect", "madvise"], math.inf)
THROUGH_THE_FRONT = OF_THE_THREADS | {
    "recvfrom": 1, "sendto": 2, "datagram": 5, "filter.look": 1, "filter.update": 1,
    "filter.owe": 3}
BACK_ENDS = {  # The key, the end of a request, the reply, and the budget.
    "tcp": ('tcp = "127.0.0.1:8000"', b"pay\n", b"paid\n",
            THROUGH_THE_FRONT | {"pwrite64": 1, "allocation": 42}),
    "http": ('http = "http://127.0.0.1:8000/"', b"\npay",
             b"HTTP/1.1 200 OK\r\nServer: any\r\nContent-Type: text/plain\r\n"
             b"Content-Length: 4\r\n\r\npaid", THROUGH_THE_FRONT | {"allocation": 56})}

ADDRESSES = 250
# What an idle gateway allocates in a second, at most. A slow run can only be allowed more.
ALLOCATIONS_IN_A_SECOND = 300


def check(gateway, budget, sessions):
    """Half a count for each session is left for batches, and for what a process does only once."""
    counts, seconds = gateway.take()
    counts["allocation"] -= ALLOCATIONS_IN_A_SECOND * seconds
    costs = {name: round(count / sessions, 2) for name, count in counts.most_common()}
    print(costs)
    assert not {name: cost for name, cost in costs.items() if cost > budget.get(name, 0) + 0.5}
    return costs


def connect(rig, count):
    """From many addresses, since connections from one may have to wait for each other."""
    rig.net.terminal.ip(*(f"addr add 198.18.0.{3 + each}/24 dev eth0" for each in range(ADDRESSES)))
    terminals = []
    for number in range(count):
        peer = rig.net.terminal.open_socket()
        peer.settimeout(PATIENCE)
        peer.bind((f"198.18.0.{3 + number % ADDRESSES}", 0))
        peer.connect((HOST, PORT))
        terminals.append(Terminal(peer))
        terminals[-1].exchange()
    return terminals


def test_a_new_connection_and_a_request(rig):
    rig.start_daemon()
    gateway = MeteredGateway(rig)
    gateway.take()
    terminals = connect(rig, ADDRESSES)
    assert check(gateway, CONNECTION, len(terminals))["filter.claim"] == 1
    for each in terminals:
        each.exchange()
    assert check(gateway, REQUEST, len(terminals))["sendto"] > 0.9


@pytest.mark.parametrize("kind", BACK_ENDS)
def test_a_request_through_the_front(rig, kind):
    key, request_end, reply, budget = BACK_ENDS[kind]
    rig.start_daemon()
    with rig.net.host.open_socket() as listener:
        listener.settimeout(PATIENCE)
        listener.bind(("127.0.0.1", 8000))
        listener.listen()
        front = MeteredFront(rig, key)
        wait_until(lambda: rig.net.host.run("ss", "-Hltn", f"sport = {PORT}"), "listen()", PATIENCE)
        terminal = rig.connect()
        terminal.settimeout(PATIENCE)
        terminal.sendall(b"pay\n")
        link = rig.cleanup.enter_context(listener.accept()[0])
        link.settimeout(PATIENCE)
        for count in range(301):
            assert link.recv(4096).endswith(request_end)
            link.sendall(reply)
            assert terminal.recv(100) == b"paid\n"
            if count == 100:
                front.take()
            terminal.sendall(b"pay\n")
        assert check(front, budget, 200)["sendto"] > 1.9


def test_a_crowd_is_served_in_rounds_and_a_lone_terminal_is_not(rig):
    rig.start_daemon()
    gateway = MeteredGateway(rig, options=["--batch-interval", "20"])
    terminals = connect(rig, ADDRESSES)
    assert gateway.rests() == 0

    def crowd_makes_it_rest():
        time.sleep(0.4)  # At least. A terminal counts only after a pause of twenty rounds.
        for each in terminals:
            each.send()
        for each in terminals:
            each.receive_all()
        return gateway.rests()

    before = wait_until(crowd_makes_it_rest, "a round", PATIENCE)
    for _ in range(200):
        terminals[0].exchange()
    assert gateway.rests() - before < 100  # A round for each request would have two rests.


def test_a_new_connection_costs_no_more_at_a_crowded_address(rig):
    """The idle sessions are another worker's, on the service's second port. A survey reads 2,048
    lines in a call, so one that still read theirs would make three calls."""
    config = rig.write_config()
    config.write_text(config.read_text().replace(f"port = {PORT}", f"port = [{PORT}, {PORT + 1}]"))
    rig.start_daemon()
    rig.spawn(program("holdfast-gateway"), "--listen", endpoint(HOST, PORT + 1), "--dir",
              rig.dir / "other", "--workers", "1").wait_for("serving with")
    for _ in range(4200):
        rig.connect(port=PORT + 1, timeout=PATIENCE)
    gateway = MeteredGateway(rig)
    rig.terminal().exchange()
    gateway.take()
    for _ in range(100):
        rig.terminal().exchange()
    assert check(gateway, CONNECTION, 100)["filter.claim"] == 1


@pytest.mark.parametrize("waits", [False, True], ids=["idle", "waiting"])
def test_a_recovery(rig, waits):
    rig.start_daemon()
    first = rig.start_gateway(workers=1)
    terminals = connect(rig, 3 * ADDRESSES)
    assert first.terminate() == 0  # The store then has no output to send again.
    for each in terminals if waits else []:
        each.send()
    gateway = MeteredGateway(rig)
    for each in terminals:
        each.receive_all()
    wait_until(lambda: rig.status()["live"] == len(terminals), "the last splice", PATIENCE)
    # The last that a resume costs is a look at each session, for its keep-alives.
    wait_until(lambda: gateway.totals()["filter.look"] >= (1 + waits) * len(terminals),
               "the last looks", PATIENCE)
    costs = check(gateway, WAITING_RECOVERY if waits else IDLE_RECOVERY, len(terminals))
    assert costs["filter.settle"] >= 1


def test_an_early_reply(rig):
    rig.start_daemon()
    first = rig.start_gateway(workers=1)
    terminals = connect(rig, 2 * ADDRESSES)[:ADDRESSES]
    assert first.terminate() == 0
    (rig.dir / "halt").touch()  # No socket is made in the background while the clock stands still.
    gateway = MeteredGateway(rig, "holdfast-gateway-halting", HALTED_CLOCK=str(rig.dir / "halt"))
    terminals.pop().exchange()
    gateway.take()
    for each in terminals:
        each.exchange()
    assert check(gateway, EARLY_REQUEST | OF_THE_TEST, len(terminals))["filter.reply"] > 0.9


class Till:
    """A scripted terminal with Linux's options. It repeats nothing, however slow the machine is."""

    def __init__(self, link, port):
        self.peer, self.frames = ScriptedPeer(link, port=port), Terminal(None)
        self.peer.send_syn(more_options={SACK_PERMITTED: b"", TIMESTAMPS: b""})  # In this order.
        self.peer.expect("S.")
        self.peer.send()

    def ask(self):
        self.peer.send(self.frames.frame())

    def packets_to_reply(self):
        """Since the last call, without the timer's pairs of an ACK and a probe."""
        heard = []

        def find_reply():
            heard.extend(self.peer.listen(0))
            return next((each for each in heard if each.length and each.end == self.frames.sent),
                        None)

        reply = wait_until(find_reply, "the reply", PATIENCE)
        before = heard[:heard.index(reply)]
        return 1 + len(before) - 2 * sum(each.seq < reply.seq for each in before)


def test_packets(rig):
    link = rig.link()
    rig.start_daemon()
    gateway = rig.start_gateway(workers=1)
    waiting, idle = Till(link, 40000), Till(link, 40001)
    for each in waiting, idle, waiting:
        each.ask()
        assert each.packets_to_reply() == 1
    assert gateway.terminate() == 0
    waiting.ask()
    waiting.peer.expect(window=0)
    time.sleep(0.2)  # At least. A splice tells a newer request's sender of the window at once.
    rig.start_gateway(workers=1).wait_for("resumed 2")
    assert waiting.packets_to_reply() == 1
    idle.ask()
    assert idle.packets_to_reply() == 1
