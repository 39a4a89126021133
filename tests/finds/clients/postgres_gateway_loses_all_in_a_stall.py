"""examples/postgres-gateway lives through a table loss, so its terminals must not notice one.

Its database is stopped for 30 s, which is longer than the hold time of 10 s, and the table is
lost a second into that. With CONTROL=1 the table is not lost.
"""
import os
import time
import kit
import pg
import rig


def case(host):
    host.configure(
        service='hold_seconds = %s\nupstreams = ["%s:%d"]'
        % (os.environ.get("HOLD", 10), *pg.UPSTREAM)
    )
    host.start_daemon()
    db, upstream = pg.Postgres(host), pg.Upstream()  # noqa: F841
    pg.start_gateway(host, db.conninfo, threads=2)
    rig.until(
        lambda: rig.sh("ip netns exec gw ss -Hltn sport = 7000").count("\n") == 2, "two listeners"
    )
    socks, fates = [kit.dial() for _ in range(20)], []
    for terminal, sock in enumerate(socks):
        sock.sendall(pg.request(terminal, 0)), pg.read_frame(sock)
    db.stop()
    for terminal, sock in enumerate(socks):
        sock.sendall(pg.request(terminal, 1))
    time.sleep(1)
    if not kit.CONTROL:
        host.drop_state()
    time.sleep(float(os.environ.get("WAIT", 30)))
    db.start()
    for terminal, sock in enumerate(socks):
        try:
            sock.settimeout(0.1 if "silent" in fates else 40)
            fates.append(
                "approved"
                if pg.read_frame(sock) == pg.approval(pg.request(terminal, 1))
                else "wrong"
            )
        except TimeoutError:
            fates.append("silent")
        except OSError:
            fates.append("reset")
    return (
        set(fates) == {"approved"},
        f"{rig.tally(fates)}, with the gateway {'alive' if host.procs['app'].poll() is None else 'dead'}; {host.reasons()}",
    )


kit.run(case)
