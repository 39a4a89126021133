"""The daemon stalls or dies at each step of moving the table."""
import socket
import time

import pytest

from harness import PORT, ScriptedPeer, pattern, wait_until
from harness.rig import program
from operating import EGRESS, INGRESS, SMALL, Hook, ask, is_stopped, with_faults


class Move:
    """A resize, by a daemon that stops after each change to a hook and each batch it copies."""

    def __init__(self, stage, size):
        self.stage, self.rig = stage, stage.rig
        self.switch = self.rig.dir / "step"
        self.switch.unlink(missing_ok=True)
        stage.daemon.kill()
        stage.daemon = self.rig.spawn(
            program("holdfast"), "daemon", "--config", self.rig.config_path,
            env=with_faults(self.rig))
        wait_until(lambda: "is serving" in stage.daemon.output(), "the daemon", 60)
        self.rig.write_config(top=SMALL.replace("4096", str(size), 1))
        self.switch.touch()
        self.reload = self.rig.spawn(program("holdfast"), "reload")

    def stopped(self):
        return is_stopped(self.stage.daemon)

    def steps(self):
        """Yields while the daemon stands still, until the reload has ended."""
        while True:
            wait_until(lambda: self.stopped() or not self.reload.running(), "a step", 60)
            if not self.stopped():
                break
            yield
            self.stage.daemon.thaw()
        self.switch.unlink()

    def reach(self, step):
        """False if the move has fewer steps."""
        return any(number == step for number, _ in enumerate(self.steps()))

    def finish(self):
        self.stage.daemon.thaw()
        for _ in self.steps():
            pass


def assert_one_generation(rig):
    assert Hook(rig, INGRESS).names() == ["hf_in_eth"]
    assert Hook(rig, EGRESS, "lo").names() == ["hf_call", "hf_out_eth"]


def each_step(stage, share):
    """Starts one move after another, and yields each at another step. Three tests share them."""
    for step in range(share, 100, 3):
        move = Move(stage, 5000 + step)
        if not move.reach(step):
            assert step > 5
            return
        yield move


@pytest.mark.parametrize("share", range(3))
def test_traffic_goes_on_wherever_the_daemon_dies(rig, stage, share):
    talk = stage.open()
    for _ in each_step(stage, share):
        stage.daemon.kill()
        talk.exchange(timeout=20)
        stage.open().exchange()
    stage.daemon = rig.start_daemon()
    assert_one_generation(rig)
    stage.suffer()
    for each in stage.conversations:
        each.verify()
    assert ask(rig, "resets") == []


def test_a_daemon_that_wakes_does_not_use_a_stale_copy(rig, stage):
    talk = stage.open()
    move = Move(stage, 5000)
    for _ in move.steps():
        talk.exchange(timeout=20)
    assert "try again" in move.reload.output()
    assert ask(rig, "status")["table"]["capacity"] == 4096
    assert_one_generation(rig)
    rig.cli("reload")
    assert ask(rig, "status")["table"]["capacity"] == 5000
    stage.suffer()
    talk.verify()


def test_a_hook_that_goes_while_the_others_are_being_changed_is_restored(rig, stage):
    talk = stage.open()
    talk.peer_sends(100)
    talk.app_reads(100)
    move = Move(stage, 4096)
    move.finish()
    move.switch.touch()
    rig.net.host.ip("tuntap add later0 mode tun")
    wait_until(move.stopped, "the new interface's first hook")
    Hook(rig, EGRESS).detach_first()
    move.switch.unlink()
    stage.daemon.thaw()
    wait_until(lambda: Hook(rig, EGRESS).names() == ["hf_out_eth"], "the hook")
    talk.assert_only_commits_acknowledged()
    talk.app_commits()
    talk.verify()
    assert ask(rig, "resets") == []


def test_a_keep_alive_is_answered_at_every_step(rig, link, stage):
    peer, session = stage.script(link)
    peer.send(b"x")
    session.read(1)
    session.commit(1)
    peer.expect(ack=1)
    rig.net.host.sysctl("ipv4.tcp_invalid_ratelimit", 0)
    for _ in Move(stage, 5000).steps():
        peer.listen(0)
        peer.send(seq=0)
        peer.expect(ack=1)


def test_a_held_session_is_answered_at_every_step(rig, link, stage):
    peer, _ = stage.script(link)
    stage.crash()
    rig.wait_status(held=1)
    for _ in Move(stage, 5000).steps():
        peer.listen(0.15)  # The filter's last check of its way out has run out by then.
        peer.send(seq=-1)
        peer.expect(ack=0)


def test_a_connection_that_is_opening_outlives_its_listener_during_a_move(link, stage):
    for step in range(1, 100, 3):
        peer = ScriptedPeer(link, port=40000 + step)
        peer.attentive = False
        peer.send_syn()
        peer.expect("S.")
        move = Move(stage, 5000 + step)
        if not move.reach(step):
            assert step > 5
            return
        stage.crash()
        peer.send(pattern(0, 100))
        assert not [each for each in peer.listen() if "R" in each.flags]
        move.finish()
        peer.send(pattern(0, 100), seq=0)
        session = stage.restart().accept()
        assert session.read(100) == pattern(0, 100)
        assert not [each for each in peer.listen(0) if "R" in each.flags]
        session.abort()


@pytest.mark.races_a_clock
def test_a_move_does_not_forget_that_a_gateway_is_waiting(rig):
    daemon = rig.start_daemon(top=SMALL, hold_seconds=6)
    gateway = rig.start_gateway(workers=1)
    terminal = rig.terminal(options=[(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1),
                                     (socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 1),
                                     (socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 1)])
    terminal.exchange()
    daemon.kill()
    gateway.kill()
    gateway = rig.start_gateway(workers=1, wait=False)
    time.sleep(7.5)
    rig.write_config(top=SMALL.replace("4096", "5000", 1), hold_seconds=6)
    (rig.dir / "step").touch()
    daemon = rig.spawn(program("holdfast"), "daemon", "--config", rig.config_path,
                       env=with_faults(rig))
    wait_until(lambda: is_stopped(daemon), "the first step", 60)
    gateway.freeze()
    while "moved the sessions" not in daemon.output():
        daemon.thaw()
        wait_until(lambda: is_stopped(daemon), "the next step")
    capture = rig.capture()
    terminal.send()
    wait_until(lambda: any(each.source[1] == PORT for each in capture.segments()), "an answer")
    (rig.dir / "step").unlink()
    gateway.thaw()
    daemon.thaw()
    terminal.receive_all()
