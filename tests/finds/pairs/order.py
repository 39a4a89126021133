"""Two overlapping faults, with payments, redials and timely answers sent between all their phases.

An event that goes ahead must have may_overtake(), and the input that it passes overtaken().
SEED, GAPS, RTT and DURATION vary it, PLANS gives the episodes, and STYLE=handler uses a handler.
"""
import os
import random
import signal
import socket
import sys
import time

sys.path.append("tests/finds/engine")
import kit
import rig
from disk import Disk

APP = """
import os, sys, time
from holdfast import Framing, Handler, ServerOptions, StepKind, Steps, serve
options = ServerOptions(listen=sys.argv[1], directory=sys.argv[2], upstreams=[sys.argv[3]],
                        framing=Framing.delimiter(b"\\n"), hang_limit_ms=0)
def note(table, key, ahead, late, age=0):
    table.put(b"log/" + key, b"%f,%d,%d,%f" % (time.monotonic(), ahead, late, age))
def message(table, body, event, age):
    what, name, more = body.split(b" ")
    if what == b"dump":
        rows = table.rows(b"log/")
        return b" ".join(key[4:] + b"=" + table.take(key) for key in rows) + b"\\n"
    if what == b"arm":
        table.put(name, b"", float(more) - time.monotonic())
    elif what != b"beat":
        table.take(name)
        note(table, what + b"/" + name, event.may_overtake, event.overtaken, age)
    return b"ok\\n"
class Till(Handler):
    def on_message(self, peer, frame):
        reply = message(peer.server, bytes(frame.body), peer, peer.input_age)
        if peer.can_send:
            peer.send(reply)
    def on_due(self, server, row):
        note(server, b"due/" + row.key, row.may_overtake, 0)
if os.environ.get("STYLE") == "handler":
    sys.exit(serve(options, Till()))
for step in Steps(options):
    if step.kind == StepKind.MESSAGE:
        step.send(step.connection, message(step, step.body, step, step.age))
    elif step.kind == StepKind.DUE:
        note(step, b"due/" + step.key, step.may_overtake, 0)
    step.commit()
"""
FAULTS = [("stop", "cont"), ("kill", "start"), ("stall", "go"), ("drop",), ("resize",),
          ("dkill", "dstart"), ("dstop", "dcont"), ("flush",), ("stop", "kill start")]
GAPS = [float(each) for each in os.environ.get("GAPS", "1.2,2.5").split(",")]
now, count = time.monotonic, [0]


def dial(address):
    sock = socket.create_connection(rig.ADDRESS, 20, (address, 0))
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return sock


def draw(rng):
    first = rng.choice([0, 1, 2, 8])
    parts = [FAULTS[first], rng.choice([each for each in FAULTS[2:8] if each != FAULTS[first]])]
    order = [side for side, part in enumerate(parts) for _ in part]
    while rng.shuffle(order) or order in ([0, 0, 1, 1], [1, 1, 0, 0]):
        pass
    return " ".join(parts[side][order[:at].count(side)] for at, side in enumerate(order))


def episode(host, disk, link, plan, rng):
    def act(word):
        if word in ("stop", "cont", "dstop", "dcont"):
            host.signal("daemon" if word[0] == "d" else "app",
                        signal.SIGSTOP if "stop" in word else signal.SIGCONT)
        elif word in ("kill", "dkill"):
            host.kill("app" if word == "kill" else "daemon")
        elif word == "start":
            host.start_python(APP, "%s:%d" % kit.ISSUER, **disk.env)
        elif word == "dstart":
            host.start_daemon()
        elif word == "resize":
            host.configure(f"max_sessions = {9000 + count[0]}\ninput_copy_mib = 16", kit.UPSTREAM)
            host.cli("reload")
        elif word == "drop":
            host.drop_state()
        elif word == "flush":
            rig.sh("ip netns exec gw nft flush ruleset")
        else:
            disk.set(hold_from=word == "stall")

    def use(kind, shape, name, sock, address):
        if shape == "late":
            sock.sendall(b"beat - -\n")
            time.sleep(0.7)
        pad = b"x" * (20000 if shape == "long" else 1)
        sock.sendall(b"%s %s %s\n" % (b"pay" if kind == "pay" else b"answer", name.encode(), pad))
        sent[name] = now()
        if kind == "pay":
            time.sleep(0.3)
            try:
                keep.append(again := dial(address))
                again.sendall(b"reverse %s -\n" % name.encode())
            except OSError:
                pass

    words, users, sent, keep, dues = plan.split(), [], {}, [], {}
    for phase in range(len(words)):
        for kind, shape in [(kind, shape) for kind in ("pay", "terminal")
                            for shape in ("short", "long", "late")] + [("issuer", "short")]:
            count[0] += 1
            address = f"198.19.{count[0] // 250}.{count[0] % 250 + 1}"
            sock = link if kind == "issuer" else dial(address)
            users.append((phase, kind, shape, f"{kind}-{shape}-{phase}-{count[0]}", sock, address))
            if sock is not link:
                sock.sendall(b"beat - -\n")
                kit.line_from(sock, 10)
    desk, gap = dial("198.18.0.2"), rng.choice(GAPS)
    began = now() + 1
    for phase, kind, _, name, _, _ in users:
        if kind != "pay":
            dues[name] = began + (phase + 1) * (gap + 0.5) + 0.6
            desk.sendall(b"arm %s %f\n" % (name.encode(), dues[name]))
    time.sleep(1)
    for phase, word in enumerate(words):
        act(word)
        if word == "kill" and words[phase + 1] == "start" and "stop" in words:
            continue
        for user in users:
            if user[0] == phase:
                kit.spawn(use, *user[1:])
        time.sleep(gap)
    log, end = {}, now() + 40
    wanted = lambda: [("pay/" if "pay" in name else "answer/") + name for name in sent]  # noqa
    while now() < end and not set(wanted()) <= set(log):
        time.sleep(2)
        desk.sendall(b"dump - -\n")
        while (line := kit.line_from(desk, 30)) == "ok":
            pass
        log.update((each.split("=")[0], [*map(float, each.split("=")[1].split(","))])
                   for each in line.split())
    wrong, marked = [f"never handled: {key}" for key in wanted() if key not in log], 0
    for name, at in sent.items():
        late = log.get(("pay/" if "pay" in name else "answer/") + name)
        early = log.get(("reverse/" if "pay" in name else "due/") + name)
        if late and "short" in name and "issuer" not in name and late[3] < late[0] - at - 1:
            wrong.append(f"{name} age {late[3]:.1f} for {late[0] - at:.1f}")
        if not late or not early or early[0] > late[0] or at > dues.get(name, at + 1) - 0.2:
            continue
        marked += bool(early[1] and late[2])
        if not (early[1] and late[2]):
            wrong.append(f"{name} passed by {late[0] - early[0]:.2f} s, "
                         f"may_overtake {early[1]:.0f}, overtaken {late[2]:.0f}")
    for sock in keep + [desk] + [user[4] for user in users if user[4] is not link]:
        kit.reset(sock)
    print(f"{plan} (gap {gap}): {len(sent)} sent, {marked} marked;", "; ".join(wrong))
    return not wrong


def case(host):
    rng, disk = random.Random(int(os.environ.get("SEED", 1))), Disk(host)
    if os.environ.get("RTT"):
        kit.delay_link(float(os.environ["RTT"]))
    rig.sh("ip route add local 198.19.0.0/16 dev lo")
    rig.sh("ip -n gw route add 198.19.0.0/16 via 198.18.0.2")
    issuer = socket.create_server(kit.ISSUER)
    host.configure(service=kit.UPSTREAM)
    host.start_daemon()
    host.start_python(APP, "%s:%d" % kit.ISSUER, **disk.env)
    host.listening()
    link = issuer.accept()[0]
    link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    plans, results = [*filter(None, os.environ.get("PLANS", "").split(","))], []
    end = now() + float(os.environ.get("DURATION", 120))
    while len(results) < len(plans) if plans else now() < end:
        results.append(episode(host, disk, link, plans[len(results)] if plans else draw(rng), rng))
    return all(results), f"{results.count(False)} of {len(results)} episodes had a breach"


kit.run(case)
