"""Runs testbed.cpp, and speaks its line protocol."""
import socket
import struct

from harness import HOST, TERMINAL, wait_until
from harness.network import endpoint
from harness.rig import program

UPSTREAM = endpoint(TERMINAL, 9000)


class Client:
    def __init__(self, connection):
        self.socket = connection
        self.lines = connection.makefile("r")

    def say(self, *lines):
        self.socket.sendall("".join(line + "\n" for line in lines).encode())

    def hear(self):
        return self.lines.readline().rstrip("\n")

    def ask(self, *lines):
        self.say(*lines)
        return self.hear()

    def reset(self):
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        self.lines.close()
        self.socket.close()


class Bed:
    def __init__(self, rig, *upstream, faulty=False, **config):
        """A `faulty` one's disk obeys the files that faults.cpp lists, and its clocks stand still
        while the file `halted_clock` exists."""
        self.halted_clock = rig.dir / "halted-clock"
        self.rig, self.upstream, self.faulty = rig, upstream, faulty
        self.daemon = rig.start_daemon(service=f'upstreams = ["{UPSTREAM}"]' if upstream else "",
                                       **config)
        self.start()

    def spawn(self, **options):
        if self.faulty:
            options["env"] = {"FAULT_DIR": str(self.rig.dir),
                              "HALTED_CLOCK": str(self.halted_clock), **options.get("env", {})}
        self.process = self.rig.spawn(program("holdfast-testbed" + "-faulty" * self.faulty),
                                      endpoint(HOST), self.rig.dir / "store", *self.upstream,
                                      **options)

    def start(self, **options):
        self.spawn(**options)
        wait_until(lambda: "serving" in self.process.output(), "the testbed")

    def crash(self):
        self.process.kill()
        self.start()

    def client(self):
        return Client(self.rig.connect())

    def records(self):
        """By number, as a back end that ignores repeats would keep them."""
        path = self.rig.dir / "store.records"
        lines = path.read_text().split("\n")[:-1] if path.exists() else []
        by_number = {}
        for number, text in (line.split(" ", 1) for line in lines):
            assert by_number.setdefault(int(number), text) == text
        assert list(by_number) == list(range(len(by_number)))
        return list(by_number.values())


def listen_upstream(rig):
    listener = rig.net.terminal.open_socket(socket.AF_INET)
    listener.bind((TERMINAL, 9000))
    listener.listen()
    listener.settimeout(20)
    return listener
