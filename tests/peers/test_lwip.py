"""lwIP fails an assertion if all its data is acknowledged while its persist timer runs."""
import os
import time

import pytest

from harness import PORT, wait_until
from harness.link import open_tun, route_peers_to
from harness.rig import program


@pytest.fixture
def lwip(rig, stage, request):
    """lwIP's process and its conversation. It probes a zero window, with a request outstanding."""
    size = getattr(request, "param", 100)
    tun = open_tun(rig.net.router, "peers")
    route_peers_to(rig.net.router, "peers")
    stack = rig.spawn(program("holdfast-peer-lwip"), str(tun), namespace=rig.net.terminal,
                      pass_fds=[tun])
    os.close(tun)
    wait_until(lambda: rig.net.terminal.run("ss", "-Hltn"), "the stack's listener")
    talk = stage.accept(rig.connect("127.0.0.1"),
                        lambda: stage.capture.trace(stage.capture.segments()[0].source[1]))
    talk.exchange(100, 100)
    talk.peer_sends(size)
    talk.app_reads(size)
    stage.crash()
    wait_until(lambda: (last := talk.trace().from_peer[-1]).length == 1 and "P" not in last.flags,
               "a window probe")
    return stack, talk


def assert_lwip_carries_on(stack, talk):
    time.sleep(2)  # Its persist timer ticks twice a second.
    assert stack.running(), stack.output()
    talk.verify()


def test_lwip_outlasts_a_reply_that_was_stored_before_a_table_loss(rig, stage, lwip):
    stack, talk = lwip
    rig.drop_state()
    talk.committed, talk.written = talk.read, talk.written + 100
    stage.restart()
    assert_lwip_carries_on(stack, talk)


@pytest.mark.parametrize("lwip", [100, 1], indirect=True)
def test_lwip_outlasts_the_loss_of_one_window_update(rig, stage, lwip):
    stack, talk = lwip
    with rig.net.dropping(f"tcp sport {PORT} tcp window != 0 numgen inc mod 1000000 0"):
        stage.restart()
        talk.exchange(0, 0)
        assert_lwip_carries_on(stack, talk)


def test_lwip_outlasts_the_loss_of_every_early_window_update(rig, stage, lwip):
    stack, talk = lwip
    with rig.net.dropping(f"tcp sport {PORT}"):
        stage.restart()
        talk.app_reads(100)
        talk.app_commits()
        time.sleep(2)
    time.sleep(3)
    assert_lwip_carries_on(stack, talk)


@pytest.mark.xfail(reason="K21: a new table does not know that the last byte's ACK was waiting",
                   strict=False)
def test_lwip_outlasts_a_table_loss_just_after_its_commit(rig, stage, lwip):
    stack, talk = lwip
    with rig.net.dropping(f"tcp sport {PORT}"):
        stage.restart()
        talk.app_reads(100)
        talk.app_commits()
        rig.drop_state()
    time.sleep(3)
    assert_lwip_carries_on(stack, talk)
