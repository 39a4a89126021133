"""A Stream program that served its load with 0.4.0 must still serve it. Nothing fails here.

Terminals reach it through one NAT or balancer, and make 100 connections a second, with one
request on each. The program puts all ready Streams in one transaction, which takes COMMIT_MS
(20). Nobody may wait over 3 s. With CONTROL=1 the terminals have 200 addresses. Give
build/release-0.4.0/build/bin as an argument to see that release. LIMIT_MS sets the order's limit.
"""
import os
import select
import socket
import time
import kit
import rig

RATE, SECONDS, PATIENCE = int(os.environ.get("RATE", 100)), 30, 10
APP = r"""
import itertools, select, sys, time
from holdfast import Framing, Owner, Stream
owner, lines, poller, streams, keys = Owner(store_id=7, port=7000), Framing.delimiter(b"\n"), select.epoll(), {}, itertools.count(1 << 20)
owner.finish_recovery()
listener = owner.listen(sys.argv[1])
poller.register(owner, select.EPOLLIN), poller.register(listener, select.EPOLLIN)
for _ in range(10_000_000):
    ready = {key for key, _ in poller.poll(1) if key in streams}
    for session in owner.process_events().accepted + owner.accept(listener):
        streams[key := next(keys)] = Stream(session)
        streams[key].watch(poller.fileno(), key)
        if limit := int(sys.argv[4]):
            streams[key].set_order_limit(limit)
        ready.add(key)
    versions = []
    for stream in map(streams.get, ready):
        stream.pump()
        while frame := stream.message(lines):
            if not stream.output_ended:
                stream.send(frame.message)
            stream.consume(len(frame.message))
        if stream.input_ended:
            stream.consume(len(stream.input)), stream.end_output()
        if stream.changed:
            versions.append((stream, stream.snapshot().version))
    if versions:
        time.sleep(int(sys.argv[3]) / 1000)  # The database's COMMIT.
        Stream.confirm_all(owner, versions)
    for key in ready:
        if streams[key].error:
            streams.pop(key).free()
"""


def case(host):
    sources = [f"198.18.0.{10 + each}" for each in range(200 if kit.CONTROL else 1)]
    rig.sh("printf 'addr add %s/24 dev wire\\n' " + " ".join(sources) + " | ip -batch -")
    host.start_daemon()
    host.start_python(APP, os.environ.get("COMMIT_MS", "20"), os.environ.get("LIMIT_MS", "0"))
    host.listening()
    poller, asked, waits, gave_up, made, began = select.epoll(), {}, [], 0, 0, time.monotonic()
    while (made < RATE * SECONDS or asked) and time.monotonic() < began + 80:
        if made < min(RATE * SECONDS, (time.monotonic() - began) * RATE):
            sock = socket.create_connection(rig.ADDRESS, 20, (sources[made % len(sources)], 0))
            sock.sendall(b"pay\n")
            asked[sock.fileno()], made = (sock, time.monotonic()), made + 1
            poller.register(sock, select.EPOLLIN)
        for fd, _ in poller.poll(0.002):
            sock, since = asked.pop(fd)
            if kit.line(sock) != "pay":
                return False, "a terminal was reset"
            waits.append(time.monotonic() - since), sock.close()
        for fd in [fd for fd, (_, since) in asked.items() if since + PATIENCE < time.monotonic()]:
            asked.pop(fd)[0].close()
            gave_up += 1
    late = sum(each > 3 for each in waits)
    return not late and not gave_up, (
        f"of {made} requests, {gave_up} had no answer in {PATIENCE} s and {late} more waited over 3 s; "
        f"the median of those answered was {sorted(waits)[len(waits) // 2]:.2f} s"
    )


kit.run(case)
