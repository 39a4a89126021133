"""Programs built outside the checkout, in each way that the manual offers, survive a crash."""
import os
import shutil
import subprocess
from pathlib import Path

import pytest
from harness.network import HOST, PORT, endpoint
from harness.process import wait_until

HERE = Path(__file__).parent
SOURCE = HERE.parent.parent
STRICT = ["-Wall", "-Wextra", "-Wpedantic", "-Werror"]


def run(*argv, cwd=None, **env):
    done = subprocess.run(argv, cwd=cwd, env={**os.environ, **env}, capture_output=True, text=True)
    assert done.returncode == 0, f"{argv}: {done.stdout}{done.stderr}"
    return done.stdout


@pytest.fixture(scope="module")
def prefix(tmp_path_factory):
    """Moved after the install, so that no absolute path in it can go unnoticed."""
    top = tmp_path_factory.mktemp("installed")
    run("cmake", "--install", os.environ["HOLDFAST_BUILD_DIR"], "--prefix", top / "first")
    return (top / "first").rename(top / "moved")


@pytest.fixture(scope="module")
def libdir(prefix):
    return next(prefix.rglob("libholdfast.so")).parent


@pytest.fixture
def project(tmp_path):
    return shutil.copytree(HERE / "consumer", tmp_path / "consumer")


def build_with_cmake(project, setting):
    run("cmake", "-G", "Ninja", "-B", "out", setting, cwd=project)
    run("cmake", "--build", "out", "--parallel", "4", cwd=project)
    return project / "out"


def assert_survives_a_crash(rig, *command, **env):
    def start():
        return rig.spawn(*command, endpoint(HOST), rig.dir / "store", env=env)

    capture, server = rig.capture(), start()
    wait_until(lambda: rig.net.host.run("ss", "-Hltn", f"sport = {PORT}"), "the listener")
    peer = rig.connect()
    peer.sendall(b"\x05")
    assert peer.recv(1) == b"\x05"
    server.kill()
    rig.wait_status(live=0, held=1)
    peer.sendall(b"\x07")
    server = start()
    assert peer.recv(1) == b"\x0c"
    capture.trace(peer).assert_only_stalled()
    peer.close()
    rig.wait_status(live=0, held=0)
    assert server.terminate() == 0


def assert_both_survive(rig, folder, **env):
    rig.start_daemon()
    for name in ("tally-c", "tally-cpp"):
        assert_survives_a_crash(rig, folder / name, **env)


def test_find_package(rig, prefix, project):
    assert_both_survive(rig, build_with_cmake(project, f"-DCMAKE_PREFIX_PATH={prefix}"))


def test_pkg_config(rig, libdir, project):
    flags = run("pkg-config", "--cflags", "--libs", "holdfast",
                PKG_CONFIG_PATH=libdir / "pkgconfig").split()
    run("cc", "-std=c99", *STRICT, "tally.c", "-o", "tally-c", *flags, cwd=project)
    run("c++", "-std=c++20", *STRICT, "tally.cpp", "-o", "tally-cpp", *flags, cwd=project)
    assert "[libholdfast.so.0]" in run("readelf", "--dynamic", project / "tally-c")
    assert_both_survive(rig, project, LD_LIBRARY_PATH=str(libdir))


def test_fetch_content(rig, project, tmp_path):
    # A repository of its own, which has the changes that the checkout has not committed yet.
    repository = tmp_path / "holdfast.git"
    git = ["git", "--git-dir", repository, "-c", "user.name=test", "-c", "user.email=test@invalid"]
    run("git", "init", "--bare", "--initial-branch=main", repository)
    run(*git, "--work-tree", SOURCE, "add", ".", cwd=SOURCE)
    run(*git, "--work-tree", SOURCE, "commit", "--message", "The tree under test", cwd=SOURCE)
    assert_both_survive(rig, build_with_cmake(project, f"-DHOLDFAST_URL={repository.as_uri()}"))


def test_python(rig, prefix, libdir, project):
    packages, = prefix.glob("lib/python3.*/dist-packages")
    rig.start_daemon()
    assert_survives_a_crash(rig, "/usr/bin/python3", project / "tally.py",
                            PYTHONPATH=str(packages), LD_LIBRARY_PATH=str(libdir))


def test_each_installed_header_stands_alone(prefix):
    headers = list(prefix.glob("include/holdfast/*"))
    assert headers
    for header in headers:
        run("c++", "-std=c++20", *STRICT, "-fsyntax-only", f"-I{prefix}/include", "-include",
            header, "-xc++", "/dev/null")
