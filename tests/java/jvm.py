"""Starts the Java programs of a build on a rig."""
import functools
import re
import subprocess
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from harness import Process, Rig, wait_until
from harness.rig import program

JDK = Path("/usr/lib/jvm/default-java/bin")
NETTY = [f"/usr/share/java/netty-{part}.jar"
         for part in ("common", "buffer", "transport", "resolver", "codec", "codec-http",
                      "handler")]
# For many short lives on a busy machine.
FRUGAL = ["-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-Xmx256m"]
CHECKED = ["-Xcheck:jni", "-ea", *FRUGAL]
JVM_COMPLAINT = re.compile(r"WARNING in native method|WARNING: JNI|FATAL ERROR|A fatal error"
                           r"|Warning: SIG(?!BUS)|Exception in thread|LEAK:")


@functools.cache
def sanitizer_environment() -> dict[str, str]:
    """A sanitized library needs its runtime loaded first. The JVM uses SIGSEGV, and leaks."""
    needs = subprocess.run(["ldd", program("../lib/libholdfast-jni.so")], check=True, text=True,
                           capture_output=True).stdout
    runtimes = re.findall(r"lib(?:asan|stdc\+\+)\.so\S* => (\S+)", needs)
    if len(runtimes) < 2:
        return {}
    return {"LD_PRELOAD": " ".join(runtimes), "ASAN_OPTIONS": "handle_segv=0:detect_leaks=0"}


def java(rig: Rig, main: str, *arguments: object, flags: Sequence[str] = CHECKED,
         native: bool = True, wrapper: Sequence[str] = (), release: Path | None = None,
         **options: Any) -> Process:
    """With the build of another release, the program runs on that one's jar and library."""
    build = release or Path(program("../lib")).parent
    jars = [str(build / "share/java/holdfast.jar"), *NETTY,
            *(str(jar) for jar in Path(program("../share/java")).glob("*.jar")
              if jar.name != "holdfast.jar")]
    return rig.spawn(*wrapper, JDK / "java", *flags, f"-XX:ErrorFile={rig.dir}/jvm-%p.txt",
                     "-XX:-UsePerfData", f"-Djava.library.path={build / 'lib'}",
                     "-cp", ":".join(jars), main, *map(str, arguments),
                     env=sanitizer_environment() if native else {}, **options)


def wait_for(process: Process, text: str, times: int = 1) -> Process:
    def said() -> bool:
        running = process.running()
        done = process.output().count(text) >= times
        assert done or running, f"it exited: {process.output()}"
        return done

    wait_until(said, f"'{text}' from {process.log.name}", 60)
    return process


def assert_no_complaints(rig: Rig) -> None:
    for process in rig.processes:
        assert not JVM_COMPLAINT.search(process.output()), process.output()
