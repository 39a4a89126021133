"""examples/postgres-gateway must not let a terminal's later connection overtake its earlier
request.

The upstream is away for a few seconds. Each of 40 terminals, which has its own address, sends
request 1, gives up, dials again and sends request 2, as it would a reversal. The upstream must
get each 1 before its 2. Holdfast has no fault. With CONTROL=1 the upstream stays.
"""
import time
import kit
import pg
import rig


def case(host):
    db = pg.prepare(host)
    upstream = pg.Upstream() if kit.CONTROL else None
    pg.start_gateway(host, db.conninfo)
    host.listening()
    time.sleep(0.5)
    sources, socks = [f"198.18.0.{10 + each}" for each in range(40)], []
    for stan in 1, 2:
        for sock in socks:
            sock.close()
        socks = [kit.dial(source) for source in sources]
        for terminal, sock in enumerate(socks):
            sock.sendall(pg.request(terminal, stan))
        time.sleep(1.5)
    upstream = upstream or pg.Upstream()
    rig.until(lambda: len(upstream.ledger) == 80, "all requests to be forwarded")
    order = list(upstream.ledger)
    overtaken = sum(order.index((each, 2)) < order.index((each, 1)) for each in range(40))
    return (
        not overtaken,
        f"the later connection's request reached the upstream first for {overtaken} of 40 terminals",
    )


kit.run(case)
