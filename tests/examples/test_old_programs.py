"""Programs written for release 0.3.0, on today's library."""
import os
import re
import subprocess
from pathlib import Path

import pytest

from harness import HOST, PORT, receive, wait_until
from harness.network import endpoint

ROOT = Path(__file__).resolve().parents[2]
BUILD = Path(os.environ["HOLDFAST_BUILD_DIR"]).resolve()
OLD = BUILD / "release-0.3.0"


def output(*argv, **options):
    return subprocess.check_output(list(map(str, argv)), text=True, **options)


def test_every_c_function_is_still_exported_with_its_version():
    def functions(build):
        names = output("nm", "-D", "--defined-only", "-j", build / "lib/libholdfast.so").split()
        return {name for name in names if name.startswith("holdfast_")}

    # Only release 0.2.0 asked for this call, and it has done nothing since.
    assert functions(OLD / "build") - functions(BUILD) == {
        name for name in functions(OLD / "build") if name.startswith("holdfast_session_will_write@")
    } != set()


def test_every_c_constant_has_kept_its_value(tmp_path):
    header = (OLD / "include/holdfast/holdfast.h").read_text()
    enums = "".join(re.findall(r"enum[\w ]*{[^}]*}", re.sub(r"/\*.*?\*/", "", header, flags=re.S)))
    names = re.findall(r"HOLDFAST_\w+", enums)
    prints = "".join(f'printf("{name} %d\\n", {name});' for name in names)

    def values(source):
        output("cc", "-xc", f"-I{source}/include", "-o", tmp_path / "print", "-", input=(
            f"#include <holdfast/holdfast.h>\n#include <stdio.h>\nint main(void) {{ {prints} }}"))
        return output(tmp_path / "print").splitlines()

    assert values(ROOT) == values(OLD) != []


@pytest.mark.parametrize("route", ["server", "stream"])
def test_a_c_binary_keeps_its_session_through_the_upgrade(rig, route):
    output("cc", OLD / "tests/capi/echo.c", f"-I{OLD}/include", f"-L{OLD}/build/lib", "-lholdfast",
           "-o", rig.dir / "echo")
    (rig.dir / "store").mkdir()

    def start(build):
        return rig.spawn(rig.dir / "echo", route, endpoint(HOST), rig.dir / "store",
                         env={"LD_LIBRARY_PATH": str(build / "lib")})

    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("HOLDFAST_BUILD_DIR", str(OLD / "build"))
        daemon = rig.start_daemon()
    echo = start(OLD / "build")
    wait_until(lambda: rig.net.host.run("ss", "-Hltn", f"sport = {PORT}"), "the listener")
    peer = rig.connect()
    peer.sendall(b"first\nhal")
    assert receive(peer, 6) == b"first\n"
    echo.kill()
    assert daemon.terminate() == 0
    rig.start_daemon()
    for _ in range(2):
        echo = start(BUILD)
        peer.sendall(b"f\nhal")
        assert receive(peer, 5) == b"half\n"
        echo.kill()


@pytest.mark.parametrize("source", ["echo/echo.cpp", "fix-acceptor/acceptor.cpp",
                                    "postgres-gateway/after/gateway.cpp",
                                    "postgres-gateway/after/session_table.cpp",
                                    "postgres-gateway/after/succession.cpp"])
def test_a_cpp_example_still_compiles(source):
    output("c++", "-std=c++20", "-fsyntax-only", f"-I{ROOT}/include",
           f"-I{OLD}/examples/postgres-gateway", *output("pkg-config", "--cflags", "libpq").split(),
           OLD / "examples" / source)
