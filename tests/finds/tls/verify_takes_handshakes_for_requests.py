"""TL14. After a restart of a sound gateway, 30 new TLS 1.3 terminals shake hands, and have
nothing to ask yet.

Every request is answered, so `holdfast verify` must pass. With CONTROL=1 the new terminals speak
TLS 1.2, whose handshake the server ends.
"""
import time
from kit import CONTROL, Site
from rig import Unstaged, exchange, run


def case(host):
    site = Site(host)
    host.start_gateway(1, *site.flags())
    host.listening()
    busy = [site.client() for _ in range(200)]

    def trade(seconds):
        for _ in range(2 * seconds):
            if set(exchange(busy, 20)) != {"exact"}:
                raise Unstaged("a request was not answered")
            time.sleep(0.5)

    trade(20)
    since = f"@{int(time.time())}"
    host.kill("app")
    host.start_gateway(1, *site.flags())
    trade(2)
    idle = [site.terminal("1.2" if CONTROL else "1.3") for _ in range(30)]
    trade(14)
    host.start("verify", "holdfast", "verify", "--since", since)
    held = host.procs["verify"].wait(30) == 0
    return (
        held,
        f"{'held' if held else 'BROKEN'}: with {len(idle)} new idle terminals, verify says: {' '.join(host.log('verify').split())[:200]}",
    )


run(case)
