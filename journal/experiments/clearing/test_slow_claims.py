"""Claims that take minutes of real time. Run them with tests/harness/run -n 3 -rP."""
import resource
import select
import shutil
import time

from harness import HOST, PORT, TERMINAL, expect_reset, wait_until
from harness.rig import program


def test_accept_loss_lapses_in_a_gateway_that_ran_all_the_while(rig):
    rig.start_daemon()
    gateway, store = rig.start_gateway("--accept-loss", workers=1), rig.dir / "store"
    (terminal := rig.terminal()).exchange()
    time.sleep(15 * 60 + 5)
    shutil.copytree(store, rig.dir / "old")
    terminal.exchange()
    gateway.kill()
    store.rename(rig.dir / "current")
    (rig.dir / "old").rename(store)
    refused = rig.start_gateway("--accept-loss", workers=1, wait=False)
    assert refused.wait() != 0
    print(refused.output())
    shutil.rmtree(store)
    (rig.dir / "current").rename(store)
    rig.start_gateway("--accept-loss", workers=1)
    terminal.exchange()


def test_a_request_that_nobody_mends_is_reset_in_the_end_and_kept(rig):
    rig.start_daemon(service=f'upstreams = ["{TERMINAL}:5000"]')
    rig.spawn(program("clearing"), "handler", f"{HOST}:{PORT}", f"{TERMINAL}:5000", rig.dir, "1",
              "refuse", "bad", env={"LD_LIBRARY_PATH": program("../lib")}).wait_for("serving with")
    guilty, other, began = rig.connect(), rig.connect(), time.monotonic()
    guilty.sendall(b"PAY 1 0 c\nPAY 1 1 -\n")
    assert select.select([guilty], [], [], 16 * 60)[0] and expect_reset(guilty) == b""
    other.sendall(b"DUMP\n")
    rows = other.recv(4096)
    print(time.monotonic() - began, (rig.dir / "deaths").read_text().count("\n"), "deaths", rows)


def test_a_connection_that_opens_at_a_full_host_is_reset_in_the_end(rig):
    rig.start_daemon()

    def start():
        return rig.start_gateway(workers=1, wait=False, preexec_fn=lambda: resource.setrlimit(
            resource.RLIMIT_NOFILE, (164, 164)))

    (gateway := start()).wait_for("serving with")
    old = [rig.terminal() for _ in range(90)]
    for each in old:
        each.exchange()
    gateway.kill()
    new, began = [], time.monotonic()
    for _ in range(30):
        new.append(rig.terminal())
        new[-1].send()
    start()
    for count in (10, 30):
        wait_until(lambda: len(select.select([each.socket for each in new], [], [], 0)[0]) >= count,
                   "a reply or a reset", 200)
        print(count, "have a reply or a reset after", time.monotonic() - began)
