"""900 Linux terminals share a link of 20 Mbit/s, with a round trip of 60 ms and a queue of 200 ms.
Each makes two requests in an outage of 8 s, and a plain download from the same host starts a second
before the return. Half of them must have both replies within 5 s. CONTROL=1 has no download.
"""
import select
import time
from lab import CONTROL, Link, dial_all, now, rig, run, setting, start_other_download
from rig import exchange, warm

COUNT = 900


def case(host):
    link = Link(host, delay=0.03)
    host.store = f"{host.tmp}/memory/store"
    host.start_daemon()

    def start():
        host.start_gateway(1, "--hang-limit", "0", "--no-mirror")
        host.listening()

    start()
    socks = dial_all(COUNT)
    rig.connect = lambda _: socks.pop()
    terminals = warm(COUNT)
    exchange(terminals, 20)
    link.set(rate=2e7, queue=setting("QUEUE", 0.2))
    host.kill("app")
    killed = now()
    for each in terminals:
        each.ask(100, 100)
        time.sleep(2 / COUNT)
    time.sleep(2)
    for each in terminals:
        each.ask(1000, 100)
    time.sleep(max(0, killed + 7 - now()))
    if not CONTROL:
        start_other_download(host, setting("CC", "cubic"))
        time.sleep(1)
    start()
    back, poller, done = now(), select.epoll(), []
    owed = {each.sock.fileno(): [each.sock, 200] for each in terminals}
    for fd in owed:
        poller.register(fd, select.EPOLLIN)
    while len(done) < COUNT and now() < back + 25:
        for fd, _ in poller.poll(0.2):
            owed[fd][1] -= len(owed[fd][0].recv(999))
            if owed[fd][1] == 0:
                poller.unregister(fd)
                done.append(now() - back)
    median, last = (done[len(done) // 2], done[-1]) if done else (25, 25)
    figures = f"{len(done)} of {COUNT} done, half in {median:.1f} s and the last in {last:.1f} s"
    return len(done) == COUNT and median < 5, figures


run(case)
