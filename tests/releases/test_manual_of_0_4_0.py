"""Each whole program in release 0.4.0's manual keeps a session through the upgrade and back."""
import os
import re
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest

from harness import PORT, Process, receive, wait_until
from harness.rig import Rig

ROOT = Path(__file__).resolve().parents[2]
BUILD = Path(os.environ["HOLDFAST_BUILD_DIR"]).resolve()
OLD = BUILD / "release-0.4.0"
BUILDS = {OLD: OLD / "build", ROOT: BUILD}
JDK = Path("/usr/lib/jvm/default-java/bin")
NETTY = [f"/usr/share/java/netty-{part}.jar"
         for part in ("common", "buffer", "transport", "resolver", "codec", "handler")]

Command = list[str | Path]
Maker = Callable[[str, Path, Path], Command]


def in_cpp(source: str, release: Path, folder: Path) -> Command:
    """The changelog says to build it again."""
    program = folder / f"program-{release.name}"
    if not program.exists():
        subprocess.run(["g++", "-std=c++20", "-xc++", "-", "-o", program, f"-I{release}/include",
                        f"-L{BUILDS[release]}/lib", "-lholdfast"],
                       input=source, text=True, check=True)
    return [program]


def in_python(source: str, release: Path, folder: Path) -> Command:
    return ["/usr/bin/python3", "-c", source]


def in_java(source: str, release: Path, folder: Path) -> Command:
    """It is compiled once, against the first release that runs it."""
    name, = re.findall(r"public class (\w+)", source)
    path = ":".join([f"{BUILDS[release]}/share/java/holdfast.jar", *NETTY, str(folder)])
    if not (file := folder / f"{name}.java").exists():
        file.write_text(source)
        subprocess.run([JDK / "javac", "-cp", path, file], check=True)
    return [JDK / "java", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-XX:-UsePerfData",
            f"-Djava.library.path={BUILDS[release]}/lib", "-cp", path, name, "store"]


MAKERS: dict[str, Maker] = {"cpp": in_cpp, "python": in_python, "java": in_java}


def start_daemon(rig: Rig, release: Path) -> Process:
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("HOLDFAST_BUILD_DIR", str(BUILDS[release]))
        return rig.start_daemon()


@pytest.mark.parametrize("page, language, index, is_numbered", [
    ("README.md", "cpp", 0, True), ("docs/server.md", "cpp", 0, False),
    ("docs/steps.md", "python", 0, True), ("docs/java.md", "java", 0, False),
    ("docs/java.md", "java", 1, False)], ids=["steps", "handler", "python", "java", "netty"])
def test_a_program_goes_on_in_mid_message(rig: Rig, page: str, language: str, index: int,
                                          is_numbered: bool) -> None:
    source = re.findall(rf"^```{language}\n(.*?)^```$", (OLD / page).read_text(),
                        re.M | re.S)[index]
    commands = {release: MAKERS[language](source, release, rig.dir) for release in BUILDS}
    peer = None
    for number, release in enumerate([OLD, ROOT, OLD, ROOT], 1):
        daemon = start_daemon(rig, release)
        server = rig.spawn(*commands[release], cwd=rig.dir,
                           env={"LD_LIBRARY_PATH": str(BUILDS[release] / "lib"),
                                "PYTHONPATH": str(release / "python")})
        if peer is None:
            wait_until(lambda: rig.net.host.run("ss", "-Hltn", f"sport = {PORT}"), "listening", 60)
            peer = rig.connect(timeout=60)
            peer.sendall(b"hal")
        peer.sendall(b"f\nhal")
        reply = b"%d " % number * is_numbered + b"half\n"
        assert receive(peer, len(reply)) == reply
        server.kill()
        rig.wait_status(live=0, held=1)
        assert daemon.terminate() == 0
