"""Runs holdfast-front with a back end, and the test as the server behind it."""
import http.client
import json
import socket
import sys

from front_bed import Lines, spawn_front
from harness import HOST, wait_until
from harness.network import endpoint

SERVER = "127.0.0.1", 8000
HTTP = 'http = "http://127.0.0.1:8000/message"\n'
TCP = 'tcp = "127.0.0.1:8000"\n'
LINES = 'framing = { delimiter = "\\n" }\n'


class Exchange:
    """One POST that the server has read."""

    def __init__(self, connection):
        self.connection = connection
        with connection.makefile("rb") as stream:
            self.line = stream.readline().decode().strip()
            self.fields = http.client.parse_headers(stream)
            self.body = stream.read(int(self.fields["Content-Length"]))
        self.key = self.fields["Idempotency-Key"]

    def respond(self, body=b"", status=200, keep_alive=False):
        length = "" if status == 204 else f"Content-Length: {len(body)}\r\n"
        close = "" if keep_alive else "Connection: close\r\n"
        self.connection.sendall(f"HTTP/1.1 {status} X\r\n{length}{close}\r\n".encode() + body)


class BackendBed:
    def __init__(self, rig, backend, top=LINES, listens=True, **options):
        self.rig, self.config, self.links = rig, rig.dir / "front.toml", []
        self.config.write_text(f'listen = "{endpoint(HOST)}"\n{top}\n'
                               f'store.directory = "store"\n[backend]\n{backend}')
        rig.start_daemon()
        if listens:
            self.start_server()
        self.start(**options)

    def spawn(self, *flags, **options):
        return spawn_front(self.rig, self.config, *flags, **options)

    def start(self, **options):
        self.front = self.spawn(**options)
        self.front.wait_for("passing messages")

    def start_server(self):
        """The test has the sockets, and an idle process stands for the server in its pidfile."""
        self.process = self.rig.spawn(sys.executable, "-c", "import signal; signal.pause()")
        (self.rig.dir / "server.pid").write_text(f"{self.process.pid}\n")
        self.listener = self.rig.net.host.open_socket(socket.AF_INET)
        self.rig.cleanup.enter_context(self.listener)
        self.listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self.listener.bind(SERVER)
        self.listener.listen()
        self.listener.settimeout(20)

    def kill_server(self):
        self.process.kill()
        for each in self.listener, *self.links:
            each.close()

    def connect(self):
        wait_until(lambda: self.rig.net.host.run("ss", "-Hltn", f"src {endpoint(HOST)}"),
                   "the listener")
        return Lines(self.rig.connect())

    def accept(self):
        link = self.rig.cleanup.enter_context(self.listener.accept()[0])
        link.settimeout(20)
        self.links.append(link)
        return link

    def exchange(self):
        """On a new connection. The front closes one for which it finds no use."""
        while not (link := self.accept()).recv(1, socket.MSG_PEEK):
            pass
        return Exchange(link)

    def kept(self, count):
        """Waits for so many rows, and gives each one's first word and its bytes."""
        def rows():
            listed = self.rig.cli("store", "undelivered", self.rig.dir / "store", "--json",
                                  "--payload", check=False)
            found = json.loads(listed.stdout or "[]")
            return len(found) >= count and found

        return sorted((row["key"].split("/")[3].split("-")[0], bytes.fromhex(row["value_hex"]))
                      for row in wait_until(rows, "the rows"))
