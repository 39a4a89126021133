"""Three Netty programs as one gateway. Worker.java has their commands."""
from harness import HOST, PORT, expect_reset, wait_until
from harness.rig import program

from jvm import CHECKED, java, wait_for
from switching import ISSUER, ISSUER_PORT, UPSTREAMS
from tills import expect, read_line, reset, send

# These have their homes at all three workers, so some of any one terminal's steps must move.
NAMES = [f"n{number}" for number in range(12)]


class Gateway:
    def __init__(self, rig, flags=()):
        self.rig, self.workers = rig, {}
        rig.start_daemon(service=UPSTREAMS)
        listener = rig.cleanup.enter_context(rig.net.terminal.open_socket())
        listener.bind((ISSUER, ISSUER_PORT))
        listener.listen()
        listener.settimeout(60)
        self.start(0, 1, 2, flags=flags)
        self.issuer = rig.cleanup.enter_context(listener.accept()[0])
        self.issuer.settimeout(60)
        expect(self.issuer, "hello")

    def start(self, *numbers, flags=()):
        for number in numbers:
            self.workers[number] = java(
                self.rig, "Worker", HOST, PORT, self.rig.dir, f"{ISSUER}:{ISSUER_PORT}", number, 3,
                flags=[*CHECKED, "-Dio.netty.leakDetection.level=paranoid", *flags])
        for number in numbers:
            wait_for(self.workers[number], "started")

    def kill(self, *numbers):
        for number in numbers:
            self.workers[number].kill()

    def connect(self):
        """Its worker has heard of the link."""
        peer = self.rig.connect(timeout=60)
        expect(peer, "hello")
        wait_until(lambda: send(peer, "link ?") or read_line(peer) == "up", "the link", 60)
        return peer

    def output(self):
        return "".join(each.output() for each in self.rig.processes)


def test_each_answer_reaches_its_terminal_once_whoever_is_killed(rig):
    gateway = Gateway(rig)
    terminals = {name: gateway.connect() for name in NAMES}

    def pay():
        for name, terminal in terminals.items():
            send(terminal, f"pay {name}")
            expect(gateway.issuer, f"debit {name}")

    for victims in [], [1], [0, 1, 2]:
        pay()
        gateway.kill(*victims)
        send(gateway.issuer, *(f"debited {name}" for name in reversed(NAMES)))
        gateway.start(*victims)
        for name, terminal in terminals.items():
            expect(terminal, f"approved {name}")
    pay()
    for name, terminal in terminals.items():
        reset(terminal)
        send(gateway.issuer, f"debited {name}")
        expect(gateway.issuer, f"reverse {name}")
    assert "stray" not in gateway.output()


def test_an_answer_that_is_routed_by_its_key_passes_through_one_pipeline(rig):
    gateway = Gateway(rig, flags=["-Droutes=true"])
    terminals = {name: gateway.connect() for name in NAMES}
    for name, terminal in terminals.items():
        send(terminal, f"pay {name}")
        expect(gateway.issuer, f"debit {name}")
    send(gateway.issuer, *(f"debited {name}" for name in NAMES))
    for name, terminal in terminals.items():
        expect(terminal, f"approved {name}")
    assert [gateway.output().count(f"decoded {name};") for name in NAMES] == [1] * len(NAMES)
    send(terminals["n0"], "nonsense")
    expect_reset(terminals["n0"])  # By its handler, which has thrown too.
    wait_until(lambda: "has no key to be routed by" in gateway.output(), "the warning", 60)


def test_a_cold_worker_with_many_sessions_rehearses_and_then_serves_them(rig):
    gateway = Gateway(rig)
    gateway.kill(0, 1, 2)
    gateway.start(1)  # Its pipelines are lazy, and its handler has threads of its own.
    terminals = [rig.connect(timeout=60) for _ in range(260)]
    for terminal in terminals:
        expect(terminal, "hello")
    assert "rehearsing" not in gateway.output()
    gateway.kill(1)
    for number, terminal in enumerate(terminals):
        send(terminal, f"login n{number}")
    gateway.start(0, 1, 2)
    for terminal in terminals:
        expect(terminal, "welcome after ")
    assert gateway.workers[1].output().count("rehearsing") == 250
    assert "stray" not in gateway.output()


def test_a_terminals_steps_move_with_its_state_and_in_order(rig):
    gateway = Gateway(rig)
    first = gateway.connect()
    send(first, *(f"login {name}" for name in NAMES))
    expect(first, *(f"welcome after {name}" for name in ["", *NAMES[:-1]]))
    for name in NAMES:
        later = gateway.connect()
        send(later, f"login {name}")
        expect(later, "welcome after ")
        expect(first, "replaced")
        later.close()
        expect(gateway.issuer, f"logout {name}")


def test_a_message_that_throws_at_its_rows_home_resets_its_terminal_and_is_kept(rig):
    gateway = Gateway(rig)
    for name in NAMES:
        terminal = gateway.connect()
        send(terminal, f"login {name}")
        expect(terminal, "welcome after ")
        send(terminal, f"throw {name}")
        expect_reset(terminal)
        expect(gateway.issuer, f"logout {name}")

    def kept():
        return sum(rig.net.host.run(program("holdfast"), "store", "undelivered",
                                    str(rig.dir / f"worker-{number}"))
                   .count("holdfast/undelivered/") for number in range(3))

    wait_until(lambda: kept() == len(NAMES), "the rows", 60)


def test_what_another_worker_would_lack_is_refused(rig):
    gateway = Gateway(rig)
    terminal = gateway.connect()
    send(terminal, "add handler")
    expect_reset(terminal)
    wait_until(lambda: "a change of the pipeline is refused in a gateway" in gateway.output(),
               "the refusal", 60)
    gateway.kill(0)
    gateway.start(0, flags=["-Dkeeps=true"])
    wait_for(gateway.workers[0], "Keeper.count is refused in a gateway")
