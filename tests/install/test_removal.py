"""The packages' refusal to go, with stand-ins for the host. tests/qemu/test_systemd.py has dpkg."""
import os
import re
import subprocess
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
LIBRARY = "/usr/lib/libholdfast.so.0"
FFI = "/usr/lib/libffi.so.8"


def is_refused(host: Path, package: str, socket: str, mapped: list[str]) -> bool:
    """A daemon on that socket has a session, and one process has those files mapped."""
    (pattern,) = re.findall(rf'holdfast_keep_while_in_use\(\s*{package} "(.*)"',
                            (ROOT / "cmake/package.cmake").read_text())
    script = (ROOT / "packaging/keep-while-in-use.sh").read_text().replace("@mapped@", pattern)
    for folder in "/run/systemd/system", "/proc/[0-9]*", "/etc/holdfast":
        script = script.replace(folder, str(host))
    (host / "maps").write_text("\n".join(mapped))
    (host / "holdfast.toml").write_text(f'# socket = "a"\nsocket = "{socket}"  # Not "b".\n')
    (host / "holdfast").write_text(
        f'#!/bin/sh\n[ "$HOLDFAST_SOCKET" = {socket} ] && echo \'[{{"state":"held"}}]\'\n')
    (host / "holdfast").chmod(0o755)
    env = {"PATH": f"{host}:{os.defpath}", "HOLDFAST_SOCKET": str(host / "usual")}
    done = subprocess.run(["sh", "-c", script, "prerm", "remove"], capture_output=True, text=True,
                          env=env)
    assert done.returncode == 0 or "it stays" in done.stderr
    return done.returncode != 0


def test_the_sessions_of_a_daemon_with_a_socket_of_its_own_keep_a_package(tmp_path):
    assert is_refused(tmp_path, "DRILL", str(tmp_path / "own"), [])


@pytest.mark.parametrize("mapped, is_python", [
    (["/usr/bin/python3.11", LIBRARY], True),
    (["/opt/venv/bin/python", LIBRARY], True),
    (["/opt/embedder", LIBRARY, FFI], True),
    (["/opt/embedder", FFI, LIBRARY], True),
    (["/usr/bin/holdfast-gateway", LIBRARY], False)])
def test_the_python_package_stays_for_any_interpreter(tmp_path, mapped, is_python):
    assert is_refused(tmp_path, "PYTHON", str(tmp_path / "usual"), mapped) == is_python
