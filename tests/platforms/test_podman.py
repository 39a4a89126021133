"""The image and the shipped manifest under podman. The tests share their sessions, in order."""
import re
from pathlib import Path

import pytest

from guest import PACKAGES, connect, exchange, run, send
from harness import Namespace, Terminal, wait_until

CONFIG, DAEMON, GATEWAY = Path("/packaging/kubernetes.yml").read_text().split("---\n")
DAEMON_CONTAINER = "holdfast-pod-daemon"


def play(*documents: str) -> None:
    Path("/tmp/play.yml").write_text("---\n".join(documents))
    run("podman", "kube", "play", "--replace", "--log-driver=k8s-file", "/tmp/play.yml")


def wait_for(text: str, count: int, *containers: str) -> None:
    wait_until(lambda: run("podman", "logs", *containers).count(text) >= count, text, 180)


@pytest.fixture(scope="module")
def terminals(outside: Namespace) -> list[Terminal]:
    print(run("podman", "--version"))
    run("podman", "load", "--input", *PACKAGES.glob("*.oci.tar"))
    play(CONFIG, DAEMON, GATEWAY)
    wait_for("serving with 4 of 4", 1, "gateway-pod-first", "gateway-pod-second")
    return connect(outside, 300)


def test_the_sessions_are_protected(terminals: list[Terminal]) -> None:
    status = run("podman", "exec", DAEMON_CONTAINER, "holdfast", "status", "--json")
    assert re.search(r'"live": ?300\b', status)


def test_check_allows_for_all_that_the_container_is_charged(terminals: list[Terminal]) -> None:
    peak = run("podman", "exec", DAEMON_CONTAINER, "cat", "/sys/fs/cgroup/memory.peak")
    report = run("podman", "exec", DAEMON_CONTAINER, "holdfast", "check")
    print(report, int(peak) >> 20, "MiB were charged")
    needed, = re.findall(r"(\d+) MiB with the daemon.* limited to 2048 MiB", report)
    assert int(peak) >> 20 <= int(needed) <= 2048 // 2


@pytest.mark.parametrize("name", ["first", "second", "first"])
def test_each_gateway_is_killed(terminals: list[Terminal], name: str) -> None:
    container = f"gateway-pod-{name}"
    starts = run("podman", "logs", container).count("standing by")
    send(terminals)
    run("podman", "kill", container)  # After which podman does not restart it.
    exchange(terminals)
    run("podman", "start", container)
    wait_for("standing by", starts + 1, container)


def test_each_gateway_is_frozen_with_its_control_group(terminals: list[Terminal]) -> None:
    """The last turn needs one that has been replaced to stand by again."""
    for container in ("gateway-pod-second", "gateway-pod-first", "gateway-pod-second"):
        run("podman", "pause", container)
        exchange(terminals)
        run("podman", "unpause", container)


def test_a_new_pod_stands_by_and_the_old_one_goes(terminals: list[Terminal]) -> None:
    """As in a rolling update with a surge."""
    play(GATEWAY.replace("name: gateway", "name: next"))
    for container in ("next-pod-first", "next-pod-second"):
        wait_for("standing by", 1, container)
    send(terminals)
    run("podman", "pod", "rm", "--force", "gateway-pod")
    exchange(terminals)


def test_the_daemons_pod_is_replaced_and_then_the_gateways(terminals: list[Terminal]) -> None:
    play(CONFIG, DAEMON)
    exchange(terminals)
    wait_for("is serving", 1, DAEMON_CONTAINER)
    run("podman", "pod", "kill", "next-pod")
    send(terminals)
    run("podman", "exec", DAEMON_CONTAINER, "holdfast", "drop-state", "--yes")
    play(GATEWAY)
    exchange(terminals)
