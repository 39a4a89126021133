"""TL6. Terminals have connected, and their ClientHellos arrive together, as when a congested
link clears. The gateway's key is RSA-4096.

The other sessions may wait, but no worker may be killed, and no handshake reset. With CONTROL=1
each hello follows its connect at once.
"""
import resource
import os
import select
import ssl
import time
from kit import CONTROL, Site, family
from rig import ADDRESS, Unstaged, connect, exchange, listen_to, run, tally

COUNT = int(os.environ.get("COUNT", 3000))


def case(host):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    site = Site(
        host,
        bits=int(os.environ.get("BITS", 4096)),
        top="max_sessions = 32768\ninput_copy_mib = 128",
    )
    host.start_gateway(1, *site.flags())
    host.listening()
    old = [site.client() for _ in range(20)]
    if set(exchange(old, 20)) != {"exact"}:
        raise Unstaged("the first terminals were not served")
    context, hellos = site.context(), []
    context.set_ecdh_curve(os.environ.get("CURVE", "prime256v1"))
    for _ in range(COUNT):
        tls = context.wrap_bio(
            ssl.MemoryBIO(), outgoing := ssl.MemoryBIO(), server_hostname=ADDRESS[0]
        )
        try:
            tls.do_handshake()
        except ssl.SSLWantReadError:
            hellos.append(outgoing.read())
    socks, workers = [], family(host)
    for hello in hellos:
        socks.append(connect())
        socks[-1].sendall(hello * CONTROL)
    time.sleep(1)
    for sock, hello in zip(socks, hellos * (not CONTROL)):
        sock.sendall(hello)
    longest, fates, poller, deadline = 0, ["exact"], select.poll(), time.monotonic() + 50
    for sock in socks:
        poller.register(sock, select.POLLIN)
    while time.monotonic() < deadline and set(fates) == {"exact"}:
        began = time.monotonic()
        fates = exchange(old, 50)
        longest = max(longest, time.monotonic() - began)
        if len(poller.poll(0)) == COUNT:
            break
        time.sleep(0.1)
    answered, killed = sum(map(bool, listen_to(socks, 0.5)[0])), family(host) != workers
    held = set(fates) == {"exact"} and not killed
    return held, (
        f"{'held' if held else 'BROKEN'}: {answered} of {COUNT} hellos were answered, the worker was {'killed' if killed else 'not killed'}, "
        f"and the old sessions were {tally(fates)} (longest wait {longest:.1f} s)"
    )


run(case)
