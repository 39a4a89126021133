#!/usr/bin/python3
"""Over a round trip of 0.6 s, terminals dial, pay at once, dial again 50 ms later and reverse, while the table is resized. CONTROL=1 has no resize. RTT=0.03 RTO=2s is a short path with a slower time-out."""
import asyncio
import collections
import os
import socket
import sys
import time

sys.path.insert(0, "tests/finds/engine")
import kit
import rig

APP = """
import sys
from holdfast import *
class Till(Handler):
    def on_message(self, peer, frame):
        print("got", frame.body.decode(), peer.may_overtake, peer.overtaken, flush=True)
Server(ServerOptions(listen=sys.argv[1], directory=sys.argv[2], framing=Framing.delimiter(b"\\n")), Till()).run()
"""
COUNT, OLD = 2200, float(os.environ.get("WAIT", 0))


def case(host):
    kit.delay_link(float(os.environ.get("RTT", 0.6)))
    rig.sh(f"ip route add 198.18.0.1/32 dev wire rto_min {os.environ.get('RTO', '200ms')}")
    rig.sh("ip addr add 198.19.0.1/16 dev lo; ip -n gw route add 198.19.0.0/16 via 198.18.0.2; sysctl -qw net.ipv4.tcp_no_metrics_save=1")
    host.store = f"{host.tmp}/memory/store"
    host.start_daemon()
    host.start_python(APP)
    host.listening()
    socks, going = [], [1]

    async def dial(i):
        s = socket.socket()
        s.bind((f"198.19.{i // 200}.{1 + i % 200}", 0))
        s.setblocking(False)
        socks.append(s)
        await asyncio.get_running_loop().sock_connect(s, rig.ADDRESS)
        return s

    async def terminal(i):
        await asyncio.sleep(i * 0.005)
        s = await dial(i)
        await asyncio.sleep(OLD)
        s.send(b"payment %d\n" % i)
        await asyncio.sleep(0.05)
        (await dial(i)).send(b"reversal %d\n" % i)

    async def everyone():
        await asyncio.gather(*map(terminal, range(COUNT)))

    def resize():
        for n in range(4):
            time.sleep(1)
            host.configure(f"max_sessions = {20000 + 1000 * n}\ninput_copy_mib = 16")
            going.append(bool(host.cli("reload")))

    kit.CONTROL or kit.spawn(resize)
    asyncio.run(everyone())
    rig.until(lambda: host.log("app").count("got ") == 2 * COUNT, "every message")
    got = {(word, int(i)): (place, ahead, late) for place, (word, i, ahead, late) in enumerate(kit.lines(host, "got"))}
    passed = [i for i in range(COUNT) if got["reversal", i] < got["payment", i]]
    marks = collections.Counter((got["reversal", i][1], got["payment", i][2]) for i in passed)
    return all(a == "True" for a, _ in marks), f"{sum(going) - 1} resizes; reversals that ran first by (may_overtake, overtaken): {dict(marks)} {passed[:30]}"


kit.run(case)
