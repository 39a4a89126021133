"""LK1. The route has `congctl lock bbr` and a round trip of 150 ms. A terminal downloads 3 MB before
a crash, and another does after it.

The second may take 3 s longer than the first. With CONTROL=1 the choice is not locked.
"""
import time

from case import CONTROL, run, served


def seconds_to_download(terminal):
    began = time.monotonic()
    terminal.exchange(reply=3_000_000)
    return time.monotonic() - began


def case(rig):
    route = rig.net.host.run("ip", "route", "show", "default").strip()
    rig.net.host.ip(f"route replace {route} congctl {'' if CONTROL else 'lock'} bbr")
    rig.detour().delay = 0.075
    rig.start_daemon()
    gateway = rig.start_gateway(workers=1)
    first, second = served(rig), served(rig)
    before = seconds_to_download(first)
    gateway.kill()
    rig.start_gateway(workers=1)
    after = seconds_to_download(second)
    return after < before + 3, f"3 MB took {before:.1f} s before the crash, and {after:.1f} s after it"


run(case)
