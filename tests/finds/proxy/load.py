"""Terminals behind the real HAProxy, through random faults. Run it by hand, with SEED=N and SECONDS=N.

Each reply must have its terminal's address and its number. Some terminals give up on a payment, dial
again and reverse it, and that may pass the payment only with a mark. Only a TLS handshake, or a
connection that meets a table loss before its first reply, may fail. BALANCER=0 leaves HAProxy out.
"""
import asyncio
import collections
import os
import random
import signal
import socket
import ssl
import sys
import time

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../again"))
from kit import PRELUDE, rig, run, said

APP = (
    PRELUDE
    + r"""
more = dict(if_taken=IfTaken.STAND_BY if "standby" in flags else IfTaken.REFUSE, balancers=["198.18.0.2"] * ("direct" not in flags))
folder = os.path.dirname(store)
if "tls" in flags: more |= dict(store_key=f"{folder}/key", tls=Tls.server(f"{folder}/both.pem", f"{folder}/both.pem"))
class App(Handler):
    def on_message(self, peer, frame):
        peer.state = b"%d" % (int(peer.state or 0) + 1)
        if frame.body[:3] in (b"pay", b"rev"): say("HANDLED", frame.body, int(peer.may_overtake or peer.overtaken))
        peer.send(b"%s %s %s\n" % (peer.peer.encode(), peer.state, frame.body))
sys.exit(serve(options(**more), App(), 3))
"""
)
SEED = int(os.environ.get("SEED") or random.randrange(10**6))
FAULTS = os.environ.get("FAULTS") or "kill,kill,kills,outage,term,standby,worker,freeze,daemon,drop"
DIRECT = os.environ.get("BALANCER") == "0"
rng = random.Random(SEED)


class Load:
    def __init__(self, host):
        self.host, self.counts, self.broken, self.drops, self.going = host, collections.Counter(), [], [], True
        self.flags = ["tls"] * (rng.random() < 0.4) + ["direct"] * DIRECT
        self.context, self.payments, self.zero = None, 0, time.monotonic()
        header = rng.choice(["send-proxy", "send-proxy-v2", "send-proxy-v2 proxy-v2-options crc32c"])
        print(f"seed {SEED}: {header} {self.flags}")
        rig.sh(f"ip addr add 198.19.0.1/16 dev lo; ip -n gw route add 198.19.0.0/16 via 198.18.0.2; cd {host.tmp}; umask 077; head -c 32 /dev/urandom > key;"
               "openssl req -x509 -newkey ed25519 -nodes -subj /CN=host -keyout both.pem -out both.pem 2> /dev/null")
        if "tls" in self.flags:
            self.context = ssl.create_default_context(cafile=f"{host.tmp}/both.pem")
        with open(f"{host.tmp}/haproxy.cfg", "w") as f:
            f.write("global\n nbthread 1\n maxconn 8000\nlisten gateway\n mode tcp\n maxconn 8000\n bind 198.19.0.1:7000\n timeout connect 20s\n timeout client 1h\n"
                    f" timeout server 1h\n server one {rig.LISTEN} {header} source 198.18.0.2 check inter 200 fall 100\n")
        self.start()
        host.listening()
        rig.sh(f"haproxy -D -f {host.tmp}/haproxy.cfg > /dev/null")

    def start(self, *more):
        self.host.start_python(APP, *self.flags, *more)

    def now(self):
        return round(time.monotonic() - self.zero, 2)

    async def dial(self, source):
        reader, writer = await asyncio.open_connection(*(rig.ADDRESS if DIRECT else ("198.19.0.1", 7000)), local_addr=(source, 0))
        name = "%s:%d" % writer.get_extra_info("sockname")
        if self.context:
            await writer.start_tls(self.context, server_hostname="host")
        return reader, writer, name

    async def session(self, source, requests, gap, first=b"", gives_up=False):
        """Returns the reversal of the payment that it has given up."""
        born, number, writer = self.now(), -1, None
        try:
            reader, writer, name = await asyncio.wait_for(self.dial(source), 40)
            for number in range(requests):
                self.payments += 1
                text = first if first and not number else b"%s %d" % (b"pay" if gives_up else b"echo", self.payments)
                writer.write(text + b"\n")
                reply, asked = asyncio.ensure_future(reader.readline()), self.now()
                if not (await asyncio.wait([reply], timeout=0.3 if gives_up and text[:3] == b"pay" else 30))[0]:
                    reply.cancel()
                    if gives_up and text[:3] == b"pay":
                        return b"rev" + text[3:]
                    raise TimeoutError(f"no reply since {asked}")
                if not (got := reply.result()):
                    raise ConnectionError("closed")
                if got != b"%s %d %s\n" % (name.encode(), number + 1, text):
                    self.broken.append(f"{name} got {got} for number {number + 1}, {text}")
                self.counts["replies"] += 1
                self.counts["waits over 8 s"] += self.now() - asked > 8
                if not self.going:
                    break
                until = time.monotonic() + rng.uniform(0, 2 * gap)
                while self.going and time.monotonic() < until:
                    await asyncio.sleep(min(1, until - time.monotonic()))
        except OSError as why:
            excused = not isinstance(why, TimeoutError) and number <= 0 and (self.context or any(born - 3 < each for each in self.drops))
            self.counts["excused"] += 1
            excused or self.broken.append(f"{source} born at {born} ended at {self.now()} in request {number}: {why!r}")
            await asyncio.sleep(0.2)
        finally:
            self.counts["sessions"] += 1
            writer and writer.transport.abort()

    async def terminal(self, index):
        source, reversal = f"198.19.{1 + index // 250}.{1 + index % 250}", b""
        await asyncio.sleep(rng.uniform(0, 4))
        while self.going:
            if index < 80:
                reversal = await self.session(source, rng.randint(2, 8), 0.5, reversal, True)
            else:
                await self.session(source, 10**6, 1 if index < 200 else 15)

    def fault(self, name):
        host, old = self.host, self.host.procs["app"]
        print(self.now(), name)
        if name in ("kill", "kills", "outage"):
            for _ in range(rng.randint(2, 4) if name == "kills" else 1):
                host.kill("app")
                time.sleep(rng.uniform(0, 6) * (name == "outage"))
                self.start()
                time.sleep(rng.uniform(0.15, 0.5))
        elif name in ("term", "standby"):
            before = host.log("app").count("standing by")
            self.start("standby")
            rig.until(lambda: host.log("app").count("standing by") > before, "the standby")
            old.terminate() if name == "term" else os.killpg(old.pid, signal.SIGKILL)
            old.wait(30)
        elif name in ("worker", "freeze"):
            pid = int(rng.choice(rig.sh(f"pgrep -P {old.pid}").split()))
            os.kill(pid, signal.SIGKILL if name == "worker" else signal.SIGSTOP)
            time.sleep(2 * (name == "freeze"))
        elif name == "daemon":
            host.kill("daemon")
            host.start_daemon()
        elif name == "drop":
            host.drop_state()
            self.drops.append(self.now())

    async def run(self):
        terminals = asyncio.gather(*map(self.terminal, range(1800)))
        await asyncio.sleep(7)
        while self.now() < int(os.environ.get("SECONDS", 70)):
            await asyncio.to_thread(self.fault, rng.choice(FAULTS.split(",")))
            self.counts["faults"] += 1
            await asyncio.sleep(rng.uniform(0.3, 3))
        self.going = False
        await terminals


def case(host):
    socket.setdefaulttimeout(20)
    host.configure(service="doubt_seconds = 0")
    host.start_daemon()
    load = Load(host)
    asyncio.run(load.run())
    time.sleep(2)
    last = {tuple(each.split()[:2]): (place, each[-1]) for place, each in enumerate(said(host, "HANDLED"))}
    for (kind, number), (place, mark) in last.items():
        if kind == "rev" and (payment := last.get(("pay", number))):
            load.counts["reversals"] += 1
            load.counts["marked overtakings"] += payment[0] > place and "1" in (mark, payment[1])
            if payment[0] > place and "1" not in (mark, payment[1]):
                load.broken.append(f"reversal {number} passed its payment with no mark")
    load.counts["early"] = rig.json.loads(host.cli("status", "--json"))["counters"]["early_replies"]
    return not load.broken, f"{len(load.broken)} breaches {load.broken[:4]} in {dict(load.counts)}; {host.reasons()}"


run(case)
