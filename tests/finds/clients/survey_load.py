"""A TLS switch on Streams under kills, roll-backs, outages and table losses, with a checker."""
import os
import random
import socket
import sqlite3
import ssl
import sys
import threading
import time
import collections

sys.dont_write_bytecode = True
sys.path.insert(0, "tests/finds/clients")
import kit
import rig

N, SECS, OUT, BAD = (
    int(os.environ.get(*e)) for e in (("COUNT", 40), ("SECS", 60), ("OUT", 0), ("BAD", 0))
)
FAULTS = os.environ.get("FAULTS", "kill kill kill stop drop daemon both").split()
APP = r"""
import os, random, select, sqlite3, sys, time, itertools
from holdfast import *
d = os.path.dirname(sys.argv[2]); KEY = [b"k" * 32]
db = sqlite3.connect(sys.argv[2] + ".db")
db.execute("PRAGMA synchronous = OFF")
owner, lines = Owner(store_id=1, port=7000, if_taken=IfTaken.TAKE_OVER), Framing.delimiter(b"\n")
server = Tls.server(certificate=d + "/c.pem", private_key=d + "/k.pem")
client = Tls.client(authorities=d + "/c.pem", server_name="issuer.example")
S = {k: Stream(row, tls_keys=KEY) for k, row in db.execute("SELECT k, snapshot FROM sessions")}
poller = select.epoll()
Stream.resume(owner, list(S.values()))
owner.finish_recovery()
listener = None
if 1000 not in S:
    select.select([], [dialled := owner.connect("198.18.0.2:9000")], [])
    S[1000] = Stream(owner.claim(dialled), tls=client, tls_keys=KEY)
keys = itertools.count(max(S) + 1)
for k, s in S.items(): s.watch(poller.fileno(), k)
poller.register(owner, select.EPOLLIN)
ready = set(S)
while True:
    new = owner.process_events().accepted
    try:
        if not listener: listener = owner.listen(sys.argv[1]); poller.register(listener, select.EPOLLIN)
        new += owner.accept(listener)
    except Error as e: print("listen", e)
    for n in new:
        S[k := next(keys)] = Stream(n, tls=server, tls_keys=KEY); S[k].watch(poller.fileno(), k); ready.add(k)
    if held := [k for k, s in S.items() if s.error and not s.error.session_ended]:
        Stream.resume(owner, [S[k] for k in held]); ready |= set(held)
    touched = set(ready)
    for k in sorted(ready, key=lambda _: random.random()):
        s = S[k]; s.pump()
        while f := s.message(lines):
            if k == 1000:
                to, rest = f.message.split(b" ", 1)
                if int(to) in S: S[int(to)].send(rest); touched.add(int(to))
            elif f.body == b"hello": s.send(b"hello\n")
            else:
                if f.body == b"poison": raise ValueError("poison")
                db.execute("INSERT INTO postings VALUES (?)", [f.body[:40].split(b" ")[0]])
                S[1000].send(b"%d " % k + f.message); touched.add(1000)
            s.consume(len(f.message))
    v = []
    for k in touched:
        if S[k].changed:
            n = S[k].snapshot(); v.append((S[k], n.version))
            db.execute("REPLACE INTO sessions VALUES (?, ?)", [k, n.blob])
    if random.random() < 0.1:
        db.rollback()
        for k in touched: S[k].roll_back()
        ready = touched
        continue
    if v and os.path.exists(d + "/out"): raise OSError("outage")
    db.commit()
    if v and random.random() < 0.02: time.sleep(0.05)
    Stream.confirm_all(owner, v)
    for k in touched:
        if (e := S[k].error) and e.session_ended:
            print("ENDED", k, e); db.execute("DELETE FROM sessions WHERE k = ?", [k]); db.commit(); S.pop(k).free()
    ready = {k for k, _ in poller.poll(0.2) if k in S}
"""


def case(host):
    t = host.tmp
    rig.sh(
        f"openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout {t}/k.pem -out {t}/c.pem -subj /CN=x -addext subjectAltName=DNS:issuer.example 2>/dev/null"
    )
    db = sqlite3.connect(host.store + ".db", timeout=30)
    db.executescript(
        "PRAGMA journal_mode = WAL; CREATE TABLE sessions (k INTEGER PRIMARY KEY, snapshot); CREATE TABLE postings (id)"
    )
    host.configure(service='upstreams = ["198.18.0.2:9000"]')
    host.start_daemon()
    sc = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    sc.load_cert_chain(f"{t}/c.pem", f"{t}/k.pem")
    lis, seen, deaths, errors, paid, worst = (
        socket.create_server(("198.18.0.2", 9000)),
        [],
        [],
        [],
        [],
        [0],
    )

    def issuer():
        s = sc.wrap_socket(lis.accept()[0], server_side=True)
        for line in s.makefile("rb"):
            seen.append(line.split()[1])
            s.sendall(line)
        errors.append("issuer closed")

    def supervise():
        while True:
            host.start_python(APP)
            deaths.append(host.procs["app"].wait())
            time.sleep(0.05)

    for f in issuer, supervise:
        threading.Thread(target=f, daemon=True).start()
    host.listening()
    time.sleep(1)
    socks = []
    for i in range(N + BAD):
        cc = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        cc.check_hostname = False
        cc.verify_mode = ssl.CERT_NONE
        if i % 2:
            cc.maximum_version = ssl.TLSVersion.TLSv1_2
        s = cc.wrap_socket(kit.dial(f"198.18.0.{10 + i}"))
        s.sendall(b"hello\n")
        assert kit.line(s) == "hello"
        s.settimeout(150)
        socks.append(s)
    if os.environ.get("LOSS"):
        rig.lose("meta l4proto tcp numgen random mod 100 < 2")
    stop = threading.Event()

    def terminal(i):
        s, n = socks[i], 0
        f = s.makefile("rb")
        try:
            while not stop.is_set():
                ms = [
                    b"%d-%d %s\n"
                    % (i, n := n + 1, os.urandom(random.choice([5, 50, 500, 20000])).hex().encode())  # noqa: F841
                    for _ in range(random.randint(1, 3))
                ]
                b = time.monotonic()
                data = b"".join(ms)
                cut = random.randrange(1, len(data))
                s.sendall(data[:cut])
                s.sendall(data[cut:])
                for m in ms:
                    if (g := f.readline()) != m:
                        return errors.append((i, g[:30], m[:30]))
                    paid.append(m.split()[0])
                worst[0] = max(worst[0], time.monotonic() - b)
                time.sleep(random.random() * 0.5)
        except OSError as e:
            errors.append((i, repr(e)))

    ts = [threading.Thread(target=terminal, args=(i,), daemon=True) for i in range(N)]
    [x.start() for x in ts]
    time.sleep(2)
    for s in socks[N:]:
        s.sendall(b"poison\n")
    if OUT:
        open(f"{t}/out", "w").close()
        time.sleep(OUT)
        os.unlink(f"{t}/out")
    end, done = time.monotonic() + SECS, collections.Counter()

    def sig(n):
        try:
            host.signal("app", n)
        except ProcessLookupError:
            pass

    while time.monotonic() < end:
        time.sleep(random.uniform(0.5, 2.5))
        if not FAULTS:
            continue
        done[f := random.choice(FAULTS)] += 1
        if f in ("kill", "both"):
            sig(9)
        if f == "stop":
            sig(19)
            time.sleep(1)
            sig(18)
        if f in ("drop", "both"):
            host.drop_state()
        if f == "daemon":
            host.kill("daemon")
            time.sleep(0.5)
            host.start_daemon()
    stop.set()
    end = time.monotonic() + 80
    for x in ts:
        x.join(max(end - time.monotonic(), 0))
    posted = sorted(x for x, in db.execute("SELECT id FROM postings"))
    stuck = sum(x.is_alive() for x in ts)
    ok = not errors and not stuck and sorted(paid) == sorted(seen) == posted
    odd = collections.Counter(
        line for line in host.log("app").splitlines() if not line.startswith((" ", "Trace"))
    ).most_common(5)
    return (
        ok,
        f"paid {len(paid)} seen {len(seen)} posted {len(posted)} stuck {stuck} errors {errors[:3]} worst {worst[0]:.1f} deaths {len(deaths)} {dict(done)} resets {host.reasons()} {odd}",
    )


kit.run(case)
