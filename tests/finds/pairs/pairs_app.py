"""The program of pairs.py. All that it does is written into rows, in the same transaction."""
import os
import pickle
import random
import signal
import sys
import threading
import time
from holdfast import Framing, Handler, IfTaken, ServerOptions, StepKind, Steps, serve

env = os.environ.get
options = ServerOptions(
    listen=sys.argv[1], directory=sys.argv[2], framing=Framing.delimiter(b"\n"),
    if_taken=IfTaken[env("IF_TAKEN", "REFUSE")], store_key=env("KEY"),
    old_store_keys=env("OLD_KEYS", "").split(), order_limit_ms=int(env("LIMIT", 0)))


def log(table, key, *fields):
    """A row lists every time that its event has taken effect."""
    table.put(key, pickle.dumps(pickle.loads(table.get(key) or pickle.dumps([])) + [fields]))


def reply_to(name, size):
    return b"%s %s\n" % (name, b"r" * size)


def dump(table):
    with open(env("DUMP") + ".new", "wb") as file:
        pickle.dump(table.rows(), file)
    os.rename(env("DUMP") + ".new", env("DUMP"))


def work(steps):
    for step in steps:
        try:
            handle(step)
        except OSError:
            step.roll_back()


def handle(step):
    own = step.connection
    if random.random() < 0.02:
        time.sleep(random.random() * 0.05)
    if random.random() < 0.01:
        return step.roll_back()
    if step.kind == StepKind.OPENED:
        log(step, b"o/%d" % own, steps.peer(own))
    elif step.kind == StepKind.MESSAGE:
        name, what, size, _ = step.body.split(b" ")
        sent = what != b"later" and step.send(own, reply_to(name, int(size)))
        log(step, b"m/" + name, own, step.number, step.sequence, len(step.data), sent)
        if what == b"later":
            step.put(b"t/" + name, b"%d %s" % (own, size), 0.3)
        elif what in (b"close", b"abort", b"end_output"):
            getattr(step, what.decode())(own)
    elif step.kind == StepKind.DUE:
        to, size = map(int, step.data.split())
        log(step, b"d/" + step.key[2:], step.send(to, reply_to(step.key[2:], size)))
    elif step.kind == StepKind.ENDED:
        log(step, b"e/%d" % own)
        step.close(own)
    elif step.kind == StepKind.CLOSED:
        listed = [(each.split(b" ")[0], len(each)) for each in step.unacknowledged]
        log(step, b"c/%d" % own, step.data, step.reason.status.name, listed)
    step.commit()


class Till(Handler):
    def on_start(self, server):
        if env("DUMP"):
            dump(server)

    def on_open(self, peer):
        log(peer.server, b"o/%d" % peer.id, peer.peer)

    def on_message(self, peer, frame):
        name, what, size, _ = bytes(frame.body).split(b" ")
        if sent := what != b"later" and peer.can_send:
            peer.send(reply_to(name, int(size)))
        count = int(peer.state or 0) + 1
        peer.state = b"%d" % count
        log(peer.server, b"m/" + name, peer.id, count, count, len(frame.body) + 1, sent)
        if what == b"later":
            peer.server.put(b"t/" + name, b"%d %s" % (peer.id, size), 0.3)
            peer.pause_input(True)
            peer.set_timer(0.2)
        elif what in (b"close", b"abort", b"end_output"):
            getattr(peer, what.decode())()

    def on_timer(self, peer):
        peer.pause_input(False)

    def on_due(self, server, row):
        to, size = map(int, row.value.split())
        if sent := bool((peer := server.find(to)) and peer.can_send):
            peer.send(reply_to(row.key[2:], size))
        log(server, b"d/" + row.key[2:], sent)

    def on_close(self, peer, reason):
        log(peer.server, b"c/%d" % peer.id, peer.input, reason.status.name,
            len(peer.unacknowledged))


if env("STYLE") == "rows":
    del Till.on_close
if env("STYLE", "steps") != "steps":
    sys.exit(serve(options, Till()))
with Steps(options, per_connection=int(env("PER", 1)), half_close=env("HALF") == "1") as steps:
    signal.signal(signal.SIGTERM, lambda *_: steps.stop())
    if env("DUMP"):
        dump(steps.begin())
        sys.exit(0)
    threads = [threading.Thread(target=work, args=[steps]) for _ in range(4)]
    for each in threads:
        each.start()
    for each in threads:
        each.join()
