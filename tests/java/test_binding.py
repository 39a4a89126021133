"""The JNI layer, and the numbers that Java copies from the C interface."""
import re
import subprocess
from pathlib import Path

from harness import HOST, PORT
from jvm import java, wait_for

ROOT = Path(__file__).resolve().parents[2]


def test_lifetimes_threads_arrays_and_errors(rig):
    checks = java(rig, "Binding", rig.dir)
    assert checks.wait(120) == 0
    assert "meant to be thrown" in checks.output() and checks.output().endswith("passed\n")


def test_steps_have_the_marks_of_a_wait_that_its_limit_ends(rig):
    rig.start_daemon(service="doubt_seconds = 0")
    server = wait_for(java(rig, "Marks", f"{HOST}:{PORT}", rig.dir), "ready")
    rig.connect().sendall(b"hold\npayment\n")
    wait_for(server, "time-out true false")
    rig.connect().sendall(b"release\n")
    wait_for(server, "payment false true")
    assert "hold false false" in server.output() and "release true false" in server.output()


def test_the_numbers_are_those_of_the_c_interface():
    def source(name):
        return (ROOT / f"java/src/holdfast/{name}.java").read_text()

    def constants(name, enum):
        code = re.sub(r"(?s)/\*.*?\*/", "", source(name))
        body = re.search(rf"(?s)enum {enum} {{(.*?)}}", code)
        return enumerate(re.findall(r"\w+", body[1]))

    options = re.findall(r"int (\w+) = (\d+);", source("Options"))
    statuses = re.findall(r"Status (\w+) = new Status\((\d+)\)", source("Status"))
    assert options and statuses
    numbers = [*((f"OPTION_{name}", value) for name, value in options), *statuses,
               *((name, index) for index, name in constants("Options", "IfTaken")),
               *((f"STEP_{name}", index + 1) for index, name in constants("Step", "Kind")),
               *((f"LENGTH_{name}", 1 << index) for index, name in constants("Framing", "Flag"))]
    claims = "".join(f'_Static_assert(HOLDFAST_{name} == {value}, "{name}");\n'
                     for name, value in numbers)
    subprocess.run(["cc", "-fsyntax-only", f"-I{ROOT}/include", "-xc", "-"], check=True, text=True,
                   input='#include "holdfast/steps.h"\n' + claims)
