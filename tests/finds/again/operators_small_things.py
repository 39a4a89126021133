"""KB39. Old reports on the operator's tools. ITEM chooses one, and CONTROL=1 leaves its trigger
out.

metrics: a reload names a metrics address that is taken. A refused file changes nothing, so it
must fail and keep the old address. check: `check` must fail a list of interfaces that `reload`
refuses. octal: `hold --seconds 0600` must hold for at least 600 s, or be refused. status:
hold_seconds rises from 8 to 600 in an outage. The sessions must outlast 8 s, unless `status`
shows that they will not. alert: a reboot of ten minutes resets ten sessions before the first
scrape. packaging/alerts.yml must fire HoldfastSessionsLost. It needs promtool.
"""
import os
import socket
import subprocess
import sys
import time
from kit import CONTROL, rig, run
import json
import re

TOP = "max_sessions = 8192\ninput_copy_mib = 16\n"


def command(host, *args):
    done = subprocess.run(
        ["nsenter", "--net=/run/netns/gw", f"{host.bin}/holdfast", *args],
        text=True,
        timeout=60,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        env={**os.environ, "HOLDFAST_SOCKET": f"{host.run}/control.sock"},
    )
    return done.returncode, done.stdout


def scrape(port):
    try:
        with socket.create_connection((rig.ADDRESS[0], port), 3) as sock:
            sock.sendall(b"GET /metrics HTTP/1.0\r\n\r\n")
            return [
                each for each in sock.makefile().read().splitlines() if each.startswith("holdfast_")
            ]
    except OSError:
        return []


def serve(host, top="", service=""):
    host.configure(TOP + top, service)
    host.start_daemon()
    host.start_gateway()
    host.listening()
    return rig.warm(10)


def metrics(host):
    serve(host, 'metrics = "198.18.0.1:9747"')
    if not CONTROL:
        host.start(
            "other",
            sys.executable,
            "-c",
            "import socket, time; s = socket.create_server(('198.18.0.1', 9748)); time.sleep(60)",
        )
        rig.until(lambda: rig.sh("ip netns exec gw ss -Hltn sport = 9748"), "the other program")
    host.configure(TOP + 'metrics = "198.18.0.1:9748"')
    status, _ = command(host, "reload")
    time.sleep(2)
    old, new = len(scrape(9747)), len(scrape(9748))
    return (
        bool(old if status else new),
        f"reload exited {status}; the old address gives {old} series, and the new one {new}",
    )


def check(host):
    rig.sh("ip link add wire1 up type veth peer name eth1 netns gw; ip -n gw link set eth1 up")
    terminals = serve(host, 'interfaces = ["eth0", "eth1"]')  # noqa: F841
    host.configure(TOP + f'interfaces = ["{"eth0" if CONTROL else "eth1"}"]')
    (checked, text), (reloaded, _) = command(
        host, "check", "--config", f"{host.tmp}/holdfast.toml"
    ), command(host, "reload")
    print(text)
    return bool(checked) == bool(reloaded), f"check exited {checked}, and reload {reloaded}"


def octal(host):
    terminals = serve(host, 'metrics = "198.18.0.1:9747"')  # noqa: F841
    host.kill("app")
    time.sleep(1)
    status, text = command(host, "hold", "--seconds", "600" if CONTROL else "0600")
    time.sleep(2)
    (left,) = [
        float(each.split()[-1])
        for each in scrape(9747)
        if each.startswith("holdfast_hold_remaining_seconds")
    ]
    return (
        status or left > 590,
        f"hold exited {status} and said {text.strip()!r}; {left:.0f} s are left",
    )


def status(host):
    terminals = serve(host, service=f"hold_seconds = {600 if CONTROL else 8}")
    host.kill("app")
    time.sleep(1)
    host.configure(TOP, "hold_seconds = 600")
    if command(host, "reload")[0]:
        raise rig.Unstaged("the reload failed")
    print(text := command(host, "status")[1])
    shown = [
        float(each)
        for each in re.findall(
            r"([\d.]+) ?s\b",
            " ".join(each for each in text.splitlines() if re.search("hold|reset", each)),
        )
    ]
    time.sleep(10)
    host.start_gateway()
    fates = rig.exchange(terminals, 10)
    return (
        set(fates) == {"exact"} or any(4 < each < 8 for each in shown),
        f"status showed the times {shown}; 10 s later: {rig.tally(fates)}",
    )


def alert(host):
    terminals = serve(host, 'metrics = "198.18.0.1:9747"')
    counters = lambda: dict(each.rsplit(" ", 1) for each in scrape(9747))  # noqa: E731
    before = counters()
    host.reboot()
    host.start_gateway()
    if set(rig.exchange(terminals, 20)) != {"reset"}:
        raise rig.Unstaged("the sessions were not reset")
    time.sleep(3)
    after, gap = counters(), 4 if CONTROL else 40
    print(
        [
            f"{name} {value}"
            for name, value in after.items()
            if "resets_total" in name and value != "0"
        ]
    )
    series = [
        dict(
            series=name,
            values=" ".join([before.get(name, "_")] * 20 + ["stale"] + ["_"] * gap + [value] * 40),
        )
        for name, value in after.items()
    ]
    test = dict(
        expr='count(count_over_time(ALERTS{alertname="HoldfastSessionsLost",alertstate="firing"}[1h])) > bool 0',
        eval_time=f"{15 * (60 + gap)}s",
        exp_samples=[dict(labels="{}", value=1)],
    )
    with open(f"{host.tmp}/test.yml", "w") as f:
        json.dump(
            dict(
                rule_files=[os.path.abspath("packaging/alerts.yml")],
                evaluation_interval="15s",
                tests=[dict(interval="15s", input_series=series, promql_expr_test=[test])],
            ),
            f,
        )
    done = subprocess.run(
        ["promtool", "test", "rules", f"{host.tmp}/test.yml"],
        text=True,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
    )
    if done.returncode and "got:" not in done.stdout:
        raise rig.Unstaged(done.stdout)
    return (
        not done.returncode,
        f"after {15 * gap} s without a scrape and the resets {host.reasons()}, the alert {'did not fire' if done.returncode else 'fired'}",
    )


run(globals()[os.environ.get("ITEM", "metrics")])
