"""The RPM packages' files and scriptlets under systemd. The system is Debian, and not RHEL."""
import shutil
from pathlib import Path

from guest import PACKAGES, connect, exchange, run, send
from harness import Namespace, wait_until


def test_install_reinstall_and_removal(outside: Namespace) -> None:
    def daemon() -> int:
        return int(run("systemctl", "show", "--value", "--property", "MainPID", "holdfast"))

    packages = list(PACKAGES.glob("*.rpm"))
    run("rpm", "--install", "--nodeps", *packages)
    run("ldconfig", "/usr/lib64")  # Where RHEL looks by itself.
    assert run("systemctl", "is-enabled", "holdfast") == "enabled\n"
    run("useradd", "--system", "gateway")
    shutil.copy("/usr/share/holdfast/holdfast.toml", "/etc/holdfast")
    shutil.copy("/usr/share/holdfast/gateway.service", "/etc/systemd/system")
    run("holdfast", "check")
    run("systemctl", "start", "holdfast", "gateway")
    terminals = connect(outside, 20)

    before = daemon()
    run("rpm", "--reinstall", "--nodeps", *packages)
    assert daemon() not in (before, 0)
    send(terminals)
    run("systemctl", "kill", "--signal=KILL", "gateway")
    exchange(terminals)

    remove = "rpm", "--erase", "--nodeps", "holdfast"
    run(*remove, succeeds=False)
    exchange(terminals)
    for each in terminals:
        each.finish()
    wait_until(lambda: run("holdfast", "sessions", "--json").strip() == "[]", "their end", 120)
    run("systemctl", "stop", "gateway")
    run(*remove)
    assert run("nft", "list", "ruleset") == ""
    assert not list(Path("/etc/systemd/system").rglob("holdfast.service"))
