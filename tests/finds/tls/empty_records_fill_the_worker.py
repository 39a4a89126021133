"""TL2. A TLS 1.3 terminal sends the first byte of a request, and then cover traffic: padded
records with no data (RFC 8446, section 5.4).

It must be reset or made to wait at about 1 MiB, and the worker must keep to --max-memory 64MiB.
With CONTROL=1 the first byte is left out. With LIMIT_MIB the gateway has that limit on its data,
which stands for a unit's MemoryMax, and the other terminals are judged too.
"""
import os
import time
from kit import CONTROL, Raw, Site, family, resident_mib
from rig import LISTEN, Unstaged, exchange, run, sh, tally

MIB = int(os.environ.get("MIB", 600))
LIMIT = int(os.environ.get("LIMIT_MIB", 0))


def case(host):
    site = Site(host)
    host.start(
        "app",
        *["prlimit", f"--data={LIMIT << 20}"] * bool(LIMIT),
        "holdfast-gateway",
        "--listen",
        LISTEN,
        "--dir",
        host.store,
        "--max-memory",
        "64MiB",
        "--no-mirror",
        *site.flags(),
    )
    host.listening()
    others = [site.client() for _ in range(10)]
    if set(exchange(others, 20)) != {"exact"}:
        raise Unstaged("the other terminals were not served")
    before, workers, peer = resident_mib(host), family(host), Raw(site)
    if not CONTROL:
        peer.send(b"\0")
    peer.acknowledged()
    sent, peak, fate, deadline = 0, 0, "open", time.monotonic() + 60
    peer.sock.settimeout(10)
    try:
        while sent < MIB and time.monotonic() < deadline:
            peer.sock.sendall(b"".join(peer.out.seal(b"", pad=16362) for _ in range(64)))
            sent += 1
            peak = max(peak, resident_mib(host)) if sent % 20 == 0 else peak
    except TimeoutError:
        fate = "waiting"
    except OSError:
        fate = "reset"
    disk = int(sh(f"du -sm {host.store} 2>/dev/null || true").split()[0])
    fates = exchange(others, 25)
    replaced = family(host) != workers
    held = peak - before <= 4 * 64 and not replaced and set(fates) == {"exact"}
    return held, (
        f"{'held' if held else 'BROKEN'}: after {sent} MiB of empty records the session is {fate}; the worker grew from {before} to {max(peak, before)} MiB"
        f"{' and died' * replaced}, and the store to {disk} MiB; the others: {tally(fates)}"
    )


run(case)
