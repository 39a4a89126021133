"""Usage: storm.py http|tcp PARTS SECONDS [tls]

Kills and upgrades fronts and a server from Python's library at random, while terminals come, pay
and go. Then it compares what the terminals heard, what the server was sent, and what is kept.
"""
import collections
import contextlib
import http.server
import itertools
import json
import os
import random
import socketserver
import sys
import threading
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parents[3]
sys.path[:1] = [str(ROOT / "tests/harness"), str(ROOT / "tests/front")]
os.environ.setdefault("HOLDFAST_BUILD_DIR", str(ROOT / "build"))
from front_bed import TLS, make_keys  # noqa: E402
from harness import HOST, PORT, Rig  # noqa: E402
from harness.rig import program  # noqa: E402

BACK_ENDS = {"http": 'http = "http://localhost:8000/"',
             "tcp": 'tcp = "127.0.0.1:8000"\npidfile = "pid"\nsign_on = "login *"\n'
                    'greeting = 1\nfallback_reply = "sorry\\n"'}


def serve(kind, folder):
    ledger = os.open(f"{folder}/ledger", os.O_WRONLY | os.O_APPEND | os.O_CREAT)

    class Http(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            body = self.rfile.read(int(self.headers["Content-Length"]))
            os.write(ledger, b"%s %s\n" % (body, self.headers["Idempotency-Key"].encode()))
            self.send_response_only(200)
            self.send_header("Content-Length", len(body) + 3)
            self.end_headers()
            self.wfile.write(b"ok " + body)

    class Tcp(socketserver.StreamRequestHandler):
        def handle(self):
            self.wfile.write(b"hello\n")
            user = None
            for line in self.rfile:
                word, name = line.split()
                if word == b"login":
                    user = name
                else:
                    assert name.split(b".")[0] == user
                    os.write(ledger, line.strip() + b" -\n")
                    time.sleep(random.random() / 200)
                self.wfile.write(b"ok " + line)

    socketserver.TCPServer.allow_reuse_address = True
    server = (http.server.HTTPServer(("127.0.0.1", 8000), Http) if kind == "http"
              else socketserver.ThreadingTCPServer(("127.0.0.1", 8000), Tcp))
    Path(folder, "pid").write_text(str(os.getpid()))
    server.serve_forever()


def pay(rig, kind, tls, until, names, heard):
    while time.monotonic() < until:
        name = next(names)
        try:
            peer = rig.connect(timeout=40)
            peer = tls.wrap_socket(peer, server_hostname="till") if tls else peer
        except OSError:
            time.sleep(0.05)
            continue
        lines = [f"pay {name}.{count}\n" for count in range(random.choice([1, 2, 30]))]
        with peer, peer.makefile() as replies:
            try:
                if kind == "tcp":
                    peer.sendall(f"login {name}\n".encode())
                    for wanted in "hello\n", f"ok login {name}\n":
                        assert (got := replies.readline()) == wanted, (got, wanted)
                for at in range(0, len(lines), 3):
                    peer.sendall("".join(lines[at:at + 3]).encode())
                    for line in lines[at:at + 3]:
                        heard[line.strip()] = replies.readline().strip()
            except (OSError, AssertionError) as error:
                heard[f"terminal {name}"] = repr(error)


def run(rig, kind, parts, seconds, tls):
    tls = tls and make_keys(rig)
    (rig.dir / "front.toml").write_text(
        f'listen = "{HOST}:{PORT}"\nprotocol = "lines"\nparts = {parts}\n'
        + (f'tls = {TLS}\nstore.key = "key"\n' if tls else "")
        + f'store.directory = "store"\n[backend]\n{BACK_ENDS[kind]}')
    rig.start_daemon()

    def start(part, *flags):
        if part == parts:
            return rig.spawn(sys.executable, __file__, "serve", kind, rig.dir)
        return rig.spawn(program("holdfast-front"), "--config", rig.dir / "front.toml",
                         "--part", str(part), *flags)

    running = [start(part) for part in range(parts + 1)]
    for each in running[:parts]:
        each.wait_for("passing messages")
    heard, names, until = {}, itertools.count(), time.monotonic() + seconds
    threads = [threading.Thread(target=pay, args=(rig, kind, tls, until, names, heard))
               for _ in range(30)]
    for each in threads:
        each.start()
    faults = 0
    while time.monotonic() < until:
        time.sleep(0.3 + random.random())
        faults += 1
        part = random.randrange(parts + 1)
        old = running[part]
        assert old.running(), old.output()
        if part < parts and random.random() < 0.5:
            running[part] = start(part, "--standby")
            running[part].wait_for("standing by")
            random.choice([old.kill, old.terminate])()
        else:
            old.kill()
            running[part] = start(part)
        if part < parts:
            running[part].wait_for("passing messages")
    for each in threads:
        each.join()

    sent = collections.defaultdict(list)
    for line in (rig.dir / "ledger").read_text().splitlines():
        sent[line.rpartition(" ")[0]].append(line.rpartition(" ")[2])
    time.sleep(1)
    rows = json.loads(rig.cli("store", "undelivered", rig.dir / "store", "--json", "--payload",
                              *["--store-key", rig.dir / "key"] * bool(tls)).stdout)
    kept = {bytes.fromhex(row["value_hex"]).decode().strip() for row in rows}
    sorry = {line for line, reply in heard.items() if reply == "sorry"}
    wrong = {line: reply for line, reply in heard.items() if reply not in (f"ok {line}", "sorry")}
    keys = collections.Counter(key for each in sent.values() for key in set(each))
    print(f"{kind}: {faults} faults, {next(names)} terminals, {len(heard)} payments,",
          f"{len(wrong)} wrong {list(wrong.items())[:3]},",
          f"{sum(len(each) > 1 for each in sent.values())} sent again,",
          f"{sum(len(set(each)) > 1 for each in sent.values())} with two keys,",
          f"{sum(count > 1 for key, count in keys.items() if key != '-')} keys shared,",
          f"{len(sorry)} in doubt, {len(sorry - kept)} of them unlisted and",
          f"{len(sorry - sent.keys())} not handled,",
          dict(collections.Counter(row["key"].split("/")[3].split("-")[0] for row in rows)))
    print("resets:", {why: count for why, count in rig.status()["resets"].items() if count})


if sys.argv[1] == "serve":
    serve(*sys.argv[2:])
with contextlib.closing(Rig()) as made:
    run(made, sys.argv[1], int(sys.argv[2]), int(sys.argv[3]), len(sys.argv) > 4)
