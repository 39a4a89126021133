"""Since 0.5.0 a doubtful store is refused until the operator accepts the loss. This judges the
refusal, on top of rig.py.
"""
import hashlib
import json
import os
import subprocess
import time
import rig


class Broken(Exception):
    """A promise broke before the case's end."""


def contents(folder: str) -> dict[str, str]:
    """Every file but the locks, which a start must take before it can read."""
    found = {}
    for parent, _, names in os.walk(folder):
        for name in set(names) - {"lease"}:
            with open(path := os.path.join(parent, name), "rb") as f:
                found[os.path.relpath(path, folder)] = hashlib.file_digest(f, "sha1").hexdigest()
    return found


def peers(host) -> set[str]:
    return {
        each["peer"]
        for each in json.loads(host.cli("sessions", "--json") or "[]")
        if each.get("state") == "held"
    }


def refuse(host, start, folder: str = "") -> None:
    """start() starts `app` on the folder. It must fail by itself, change no file, and leave the held sessions held."""
    folder = folder or host.store
    time.sleep(0.3)
    files, held, said = contents(folder), peers(host), len(host.log("app"))
    start()
    try:
        status = host.procs["app"].wait(30)
    except subprocess.TimeoutExpired:
        raise Broken("a store that must be refused was served") from None
    host.kill("app")
    if status <= 0 or "accept-loss" not in host.log("app")[said:]:
        raise Broken(f"the start ended with {status}, and did not say how to accept the loss")
    if changed := {name for name, _ in files.items() ^ contents(folder).items()}:
        raise Broken(f"the refused start changed {sorted(changed)}")
    if gone := held - peers(host):
        raise Broken(
            f"the refused start ended {len(gone)} of {len(held)} held sessions: {host.reasons()}"
        )
    print(f"refused, with {len(files)} files unchanged and {len(held)} sessions still held")


def accept(host, folder: str = "") -> None:
    open(f"{folder or host.store}/accept-loss", "w").close()


def refuse_then_accept(host, start, folder: str = "") -> None:
    """The caller's next start serves."""
    refuse(host, start, folder)
    accept(host, folder)


def run(case) -> None:
    def judged(host):
        try:
            return case(host)
        except Broken as why:
            return False, str(why)

    rig.run(judged)
