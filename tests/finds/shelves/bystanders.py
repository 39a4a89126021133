"""In a recovery, waiting requests push to, close, abort and ask about sessions that are idle.

Run it by hand, with SEED=N and ROUNDS=N. Other idle terminals hang up, speak, or have a timer due
meanwhile, and the replacement may be killed again. Each effect must come exactly once, and a close
may list nothing that its terminal has acknowledged, unless a kill came just after that.
"""
import collections
import os
import random
import select
import signal
import socket
import sys
import time

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../again"))
from kit import PRELUDE, line, lines, reset, rig, run, wait
from refusal import Broken

APP = (
    PRELUDE
    + r"""
chosen = options(if_taken=IfTaken.STAND_BY)
def count_close(table, connection, listed):
    table.put(b"%d" % connection, (table.get(b"%d" % connection) or b"") + (b"L" if listed else b"c"))
def work():
    for step in steps:
        if step.kind == StepKind.MESSAGE:
            verb, target, answer = step.body.split()[0], int(step.body.split()[1]), b"ok"
            if verb == b"id": answer = b"%d" % step.connection
            if verb == b"push": answer = b"ok" if step.send(target, b"pushed\n") else b"gone"
            if verb == b"close": step.close(target)
            if verb == b"abort": step.abort(target)
            if verb == b"peer": answer = str(steps.peer(target)).encode()
            if verb == b"timer": step.set_own_timer(target / 1000)
            if verb == b"closes": answer = step.get(b"%d" % target) or b"none"
            step.send(step.connection, answer + b"\n")
        if step.kind == StepKind.TIMER: step.send(step.connection, b"tick\n")
        if step.kind == StepKind.CLOSED: count_close(step, step.connection, step.unacknowledged)
        step.commit()
class App(Handler):
    def on_message(self, peer, frame):
        verb, target, answer = frame.body.split()[0], int(frame.body.split()[1]), b"ok"
        if verb == b"id": answer = b"%d" % peer.id
        if verb == b"push": peer.server.find(target).send(b"pushed\n")
        if verb == b"close": peer.server.find(target).close()
        if verb == b"abort": peer.server.find(target).abort()
        if verb == b"peer": answer = peer.server.find(target).peer.encode()
        if verb == b"timer": peer.set_timer(target / 1000)
        if verb == b"closes": answer = peer.server.get(b"%d" % target) or b"none"
        peer.send(answer + b"\n")
    def on_timer(self, peer): peer.send(b"tick\n")
    def on_close(self, peer, reason): count_close(peer.server, peer.id, peer.unacknowledged)
if "steps" not in flags: sys.exit(serve(chosen, App()))
steps = Steps(chosen)
signal.signal(signal.SIGTERM, lambda *_: steps.stop())
in_threads(3, work)
steps.free()
"""
)
SEED = int(os.environ.get("SEED") or random.randrange(10**6))
rng = random.Random(SEED)
FLAGS = ["steps"] * (SEED % 2)


def expect(sock, wanted, what):
    if (got := line(sock)) != wanted:
        raise Broken(f"{what}: {got}, and not {wanted}")


def replace(host):
    """Returns when the old process has gone."""
    old, way = host.procs["app"], rng.choice(["kill", "kill", "standby", "upgrade"])
    if way == "kill":
        host.kill("app")
        return host.start_python(APP, *FLAGS)
    before = host.log("app").count("standing by")
    host.start_python(APP, *FLAGS)
    rig.until(lambda: host.log("app").count("standing by") > before, "the standby")
    os.killpg(old.pid, signal.SIGKILL) if way == "standby" else old.terminate()


def one_round(host, ids, counts):
    socks = [rig.connect() for _ in range(2500 - len(ids))]
    [each.sendall(b"id 0\n") for each in socks]
    ids |= zip(socks, map(int, lines(socks, 20)))
    free = rng.sample(list(ids), 200)
    timers, checks, ended = [free.pop() for _ in range(10)], [], []
    time.sleep(rest := rng.choice([0.5, 5]))
    for each in timers:
        each.sendall(b"timer %d\n" % rng.randint(100, 2000))
        expect(each, "ok", "a timer")
    replace(host)
    kills_again = rng.random() < 0.4
    for number in range(40):
        asker, target = free.pop(), free.pop()
        verb = rng.choice(["push", "push", "close", "abort", "peer", "reset", "fin", "speak", "push and reset"])
        counts[verb] += 1
        if verb in ("reset", "fin"):
            reset(target) if verb == "reset" else target.close()
        elif verb == "speak":
            target.sendall(b"i")
            checks.append((target, None, verb))
        else:
            asker.sendall(b"%s %d\n" % (verb.split()[0].encode(), ids[target]))
            checks.append((asker, "%s:%d" % target.getsockname() if verb == "peer" else "ok", verb))
            checks += [(target, heard, verb) for each, heard in dict(push="pushed", close="<closed>", abort="<reset>").items() if each == verb]
        if verb == "push and reset":
            expect(target, "pushed", verb)
            target.setsockopt(socket.IPPROTO_TCP, socket.TCP_QUICKACK, 1)
            reset(target)
        if verb in ("close", "abort", "reset", "fin", "push and reset"):
            ended.append((target, verb))
        time.sleep(rng.choice([0, 0, 0.01]))
        if kills_again and number == 20:
            host.kill("app")
            host.start_python(APP, *FLAGS)
    for sock, wanted, verb in checks:
        wanted or sock.sendall(b"d 0\n")
        expect(sock, wanted or str(ids[sock]), verb)
    [expect(each, "tick", "a timer") for each in timers]
    asker = free.pop()
    for sock, verb in ended:
        sock.close()
        number = ids.pop(sock)
        got = wait(lambda: (asker.sendall(b"closes %d\n" % number), answer := line(asker)) and answer != "none" and answer, 20)
        counts["listed"] += got == "L"
        may_list = rest < 5 or verb == "push and reset" and kills_again
        if got != "c" and not (got == "L" and may_list):
            raise Broken(f"the closes after {verb}: {got}")
    poller = select.poll()
    [poller.register(each, select.POLLIN) for each in ids]
    if extra := poller.poll(100):
        raise Broken(f"{len(extra)} terminals heard more: {host.reasons()}")


def case(host):
    host.start_daemon()
    host.start_python(APP, *FLAGS)
    host.listening()
    ids, counts = {}, collections.Counter()
    for _ in range(int(os.environ.get("ROUNDS", 12))):
        one_round(host, ids, counts)
    counts["early"] = rig.json.loads(host.cli("status", "--json"))["counters"]["early_replies"]
    return True, f"held with seed {SEED}: {dict(counts)}"


run(case)
