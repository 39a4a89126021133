"""What the scripts for examples/postgres-gateway share: a PostgreSQL of their own, an upstream,
and frames.
"""
import collections
import glob
import os
import shutil
import signal
import socket
import struct
import subprocess
import sys
import threading
import time  # noqa: F401

HERE = os.path.dirname(os.path.abspath(__file__))
sys.path.insert(0, os.path.join(HERE, "../promises"))
import rig

UPSTREAM = ("198.18.0.2", 7100)
AS_POSTGRES = {"user": "postgres", "group": "postgres", "extra_groups": [], "cwd": "/"}


class Postgres:
    """It listens only on a Unix socket in the case's folder."""

    def __init__(self, host, *settings):
        if not (found := glob.glob("/usr/lib/postgresql/*/bin")):
            raise rig.Unstaged("no PostgreSQL")
        self.bin, self.host, self.dir, self.settings = (
            max(found),
            host,
            f"{host.tmp}/memory/pg",
            settings,
        )
        os.chmod(host.tmp, 0o755)
        os.mkdir(self.dir)
        shutil.chown(self.dir, "postgres")
        self.conninfo = f"host={self.dir} user=postgres dbname=postgres"
        subprocess.run(
            [f"{self.bin}/initdb", "--no-sync", "--auth=trust", "--locale=C", "-D", self.dir],
            check=True,
            stdout=subprocess.DEVNULL,
            **AS_POSTGRES,
        )
        self.start()
        for part in ("common", "after"):
            with open(f"{host.bin}/../../examples/postgres-gateway/{part}/schema.sql") as schema:
                self.sql(schema.read())

    def start(self):
        with open(f"{self.host.tmp}/pg.log", "a") as log:
            self.server = subprocess.Popen(
                [
                    f"{self.bin}/postgres",
                    "-D",
                    self.dir,
                    "-k",
                    self.dir,
                    "--listen_addresses=",
                    "--max_wal_size=200MB",
                    *(f"--{each}" for each in self.settings),
                ],
                stderr=log,
                **AS_POSTGRES,
            )
        rig.until(
            lambda: subprocess.run([f"{self.bin}/pg_isready", "-q", "-d", self.conninfo]).returncode
            == 0,
            "PostgreSQL",
            60,
        )

    def stop(self, how=signal.SIGQUIT):
        self.server.send_signal(how)
        self.server.wait()

    def sql(self, statement):
        done = subprocess.run(
            [f"{self.bin}/psql", "-XAtq", "-F", " ", "-v", "ON_ERROR_STOP=1", "-d", self.conninfo],
            input=statement,
            capture_output=True,
            text=True,
        )
        if done.returncode:
            raise rig.Unstaged(done.stderr)
        return done.stdout.splitlines()

    def stall(self, table="sessions"):
        """Every batch waits in mid-transaction until the function that this returns is called."""
        psql = subprocess.Popen(
            [f"{self.bin}/psql", "-XAtq", "-d", self.conninfo],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            bufsize=0,
        )
        psql.stdin.write(b"BEGIN; LOCK %s IN EXCLUSIVE MODE; SELECT 1;\n" % table.encode())
        psql.stdout.readline()
        return lambda: (psql.kill(), psql.wait())

    def waiting(self):
        return int(
            self.sql("SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock'")[0]
        )


def prepare(host, *settings):
    host.configure(service='upstreams = ["%s:%d"]' % UPSTREAM)
    host.start_daemon()
    return Postgres(host, *settings)


def start_gateway(host, conninfo, *more, name="app", threads=1):
    host.start(
        name,
        "example-postgres-gateway",
        "--listen",
        rig.LISTEN,
        "--upstream",
        "%s:%d" % UPSTREAM,
        "--database",
        conninfo,
        "--threads",
        str(threads),
        *more,
    )


def request(terminal, stan, amount=1, private=b""):
    body = bytes(8) + b"0200%08d%06d%012d  " % (terminal, stan, amount) + private
    return struct.pack(">H", len(body)) + body


def approval(frame):
    return frame[:10] + b"0210" + frame[14:40] + b"00" + frame[42:]


def read_frame(sock):
    data = b""
    while len(data) < (size := 2 + int.from_bytes(data[:2], "big") if len(data) >= 2 else 2):
        if not (chunk := sock.recv(size - len(data))):
            return b""
        data += chunk
    return data


class Upstream:
    """Approves everything, and counts each (terminal, stan). Replies wait while `go` is clear."""

    def __init__(self, reply=approval):
        self.server, self.ledger, self.links, self.go, self.reply = (
            socket.create_server(UPSTREAM),
            collections.Counter(),
            [],
            threading.Event(),
            reply,
        )
        self.go.set()
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            self.links.append(link := self.server.accept()[0])
            link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=self.serve, args=[link], daemon=True).start()

    def serve(self, link):
        try:
            while frame := read_frame(link):
                self.ledger[int(frame[14:22]), int(frame[22:28])] += 1
                self.go.wait()
                link.sendall(self.reply(frame))
        except OSError:
            pass
        link.close()
