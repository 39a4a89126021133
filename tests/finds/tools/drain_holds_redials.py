"""A host that is being drained must refuse new connections, so that terminals dial another.
1,000 idle terminals of the reference gateway, which has four workers, dial again as soon as the
drain closes them, and send a request if they get through. None may be left connected and
unanswered. The drain is tried up to three times.

CONTROL=1 has each terminal wait 2 s before it dials. WAIT=70 also shows how those connections
end. COUNT sets the terminals, and DEFAULTS=1 the table's default size.
"""
import collections
import os
import resource
import select
import threading
import time
from rig import CONTROL, SERVICE, Broken, Terminal, Untried, run, until

COUNT, WAIT = int(os.environ.get("COUNT", 1000)), int(os.environ.get("WAIT", 10))


def trial(lab):
    poller, socks, to_dial, outcomes, stop = (
        select.epoll(),
        {},
        collections.deque(),
        collections.Counter(),
        threading.Event(),
    )

    def watch(sock, stage, events):
        socks[sock.fileno()] = sock, stage
        poller.register(sock, events)

    def terminals():
        while not stop.is_set():
            while to_dial and to_dial[0] <= time.monotonic():
                to_dial.popleft()
                (sock := lab.socket()).setblocking(False)
                sock.connect_ex(SERVICE)
                watch(sock, "dialling", select.EPOLLOUT)
            for number, events in poller.poll(0.005):
                sock, stage = socks.pop(number)
                poller.unregister(sock)
                if stage == "dialling" and not events & select.EPOLLERR:
                    Terminal(sock).ask()
                    watch(sock, "waiting", select.EPOLLRDHUP)
                    continue
                if stage == "first":
                    to_dial.append(time.monotonic() + 2 * CONTROL)
                else:
                    outcomes[
                        "refused"
                        if stage == "dialling"
                        else "reset"
                        if events & select.EPOLLERR
                        else "closed in order"
                    ] += 1
                if not events & select.EPOLLERR:
                    sock.recv(999)
                sock.close()

    for each in lab.terminals(COUNT):
        watch(each.sock, "first", select.EPOLLRDHUP)
    (thread := threading.Thread(target=terminals, daemon=True)).start()
    time.sleep(3)
    done = lab.cli("drain", "--rate", 200, "--patience", 10, timeout=COUNT / 200 + 30)
    time.sleep(2)
    until(lambda: not socks and not to_dial, WAIT)
    if not thread.is_alive():
        raise Untried("the terminals failed")
    stop.set()
    thread.join()
    status, hung = lab.status(), sum(stage == "waiting" for _, stage in socks.values())
    figure = (
        f"`holdfast drain` exited with {done.returncode}; of {COUNT} new connections, {hung} were accepted and still had no answer {WAIT} s later, "
        f"and the rest were {dict(outcomes)}; held {status['held']}, resets {status['resets']}"
    )
    if hung or outcomes["reset"]:
        raise Broken(figure)
    if done.returncode:
        raise Untried(figure)
    return figure


def case(lab):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    lab.daemon(**({"top": 'metrics = "off"'} if os.environ.get("DEFAULTS") else {}))
    lab.gateway("--workers", 4)
    for _ in range(3):
        time.sleep(1)
        figure = trial(lab)
        lab.cli("drain", "--cancel")
        lab.listening()
    return figure


run(case)
