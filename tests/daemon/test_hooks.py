"""Other products, administrators and the network disturb the filter's hooks and rules."""
import time

import pytest

from harness import PORT, Stage, expect_reset, wait_until
from harness.network import HOST
from operating import EGRESS, INGRESS, SMALL, Hook, ask, reasons, refusal, reload


def covered(rig):
    return {each["name"] for each in ask(rig, "status")["interfaces"] if each["covered"]}


def test_others_programs_are_kept_and_run_behind_ours(rig):
    hooks = [Hook(rig, INGRESS), Hook(rig, EGRESS)]
    for hook in hooks:
        hook.add_rival()
    rivals = [hook.ids() for hook in hooks]
    stage = Stage(rig, top=SMALL)
    talk = stage.open()
    hooks[1].add_rival()
    rivals[1].append(hooks[1].ids()[-1])
    rig.net.host.run("tc", "qdisc", "add", "dev", "eth0", "clsact")
    rig.net.host.run("tc", "qdisc", "del", "dev", "eth0", "clsact")
    talk.peer_sends(100)
    stage.suffer("table-lost-then-crash")
    talk.verify()
    assert hooks[1].names() == ["hf_out_eth", "rival", "rival"]
    rig.cli("detach", "--reset")
    assert [hook.ids() for hook in hooks] == rivals


@pytest.mark.parametrize("daemon", ["running", "frozen", "dead"])
@pytest.mark.parametrize("how", ["detached", "overtaken"])
def test_a_bypass_resets_the_sessions_that_it_may_have_touched(rig, stage, how, daemon):
    idle, busy = stage.open(), stage.open()
    idle.exchange()
    time.sleep(2)
    busy.peer_sends(100)
    busy.app_reads(100)
    hook = Hook(rig, EGRESS)
    if daemon != "running":
        stage.daemon.freeze()
    hook.detach_first() if how == "detached" else hook.add_rival(first=True)
    if daemon == "frozen":
        stage.daemon.thaw()
    elif daemon == "dead":
        stage.daemon.kill()
        rig.start_daemon()
    expect_reset(busy.peer)
    assert reasons(rig, busy.peer) == ["filter_bypassed"]
    assert busy.session.end_reason() == "filter_bypassed"
    wait_until(lambda: hook.names() == ["hf_out_eth"] + ["rival"] * (how == "overtaken"))
    stage.conversations.remove(busy)
    if daemon == "dead":  # Nobody knows since when, so nothing can be vouched for.
        expect_reset(idle.peer)
        stage.conversations.remove(idle)
    stage.open()
    stage.suffer()
    for each in stage.conversations:
        each.verify()


def test_a_hook_is_not_restored_until_its_sessions_can_be_reset(rig, stage):
    talk = stage.open()
    talk.peer_sends(100)
    talk.app_reads(100)
    rig.net.host.nft("table inet mute { chain out { type filter hook output priority 0;"
                     " oif lo meta l4proto udp drop; }; }")
    hook = Hook(rig, EGRESS)
    hook.detach_first()
    wait_until(lambda: stage.daemon.output().count("block UDP") > 1, "a second try")
    assert hook.ids() == []
    rig.net.host.nft("delete table inet mute")
    expect_reset(talk.peer)
    assert reasons(rig, talk.peer) == ["filter_bypassed"]
    stage.open().exchange()


def test_without_the_ingress_hook_no_input_reaches_a_protected_socket(rig, stage):
    talk = stage.open()
    talk.exchange()
    stage.daemon.freeze()
    Hook(rig, INGRESS).detach_first()
    talk.peer_sends(100)
    time.sleep(1)
    assert talk.session.try_read() is None
    talk.assert_only_commits_acknowledged()
    stage.daemon.thaw()
    wait_until(lambda: Hook(rig, INGRESS).names() == ["hf_in_eth"])


@pytest.mark.parametrize("held", [False, True])
@pytest.mark.parametrize("how", ["detached", "overtaken"])
def test_a_bypass_of_the_ingress_hook_alone_is_only_a_stall(rig, address, how, held):
    stage = Stage(rig, address, top=SMALL)
    talk = stage.open()
    talk.exchange()
    stage.suffer()
    talk.peer_sends(100)
    talk.app_reads(100)
    stage.daemon.freeze()
    hook = Hook(rig, INGRESS)
    hook.detach_first() if how == "detached" else hook.add_rival(first=True)
    talk.app_writes(5000)
    if held:
        stage.crash()
    talk.peer_sends(100)
    time.sleep(0.5)
    stage.daemon.thaw()
    wait_until(lambda: "is restored" in stage.daemon.output())
    if held:
        stage.restart()
    else:
        talk.app_commits()  # After a time-out the peer sends no more until this is acknowledged.
    talk.verify()
    assert ask(rig, "resets") == []


def detach_ingress(rig):
    Hook(rig, INGRESS).detach_first()


def recreate_interface(rig):
    rig.net.replace_link()
    rig.net.host_up()


@pytest.mark.parametrize("uncover", [detach_ingress, recreate_interface])
def test_a_flush_lets_nothing_round_the_filter_while_a_daemon_lives(rig, stage, uncover):
    talk = stage.open()
    talk.exchange()
    stage.daemon.freeze()
    rig.net.host.nft("flush ruleset")
    uncover(rig)
    talk.peer_sends(100)
    time.sleep(1)
    assert talk.session.try_read() is None
    stage.daemon.thaw()
    talk.verify()
    assert ask(rig, "resets") == []


@pytest.mark.parametrize("uncover", [detach_ingress, recreate_interface])
def test_input_that_passed_both_the_hook_and_the_firewall_resets_its_session(rig, stage, uncover):
    talk = stage.open()
    talk.exchange()
    stage.daemon.kill()
    rig.net.host.nft("delete table inet holdfast")
    uncover(rig)
    talk.peer_sends(100)
    talk.app_reads(100)
    rig.start_daemon()
    assert reasons(rig, talk.peer) == ["filter_bypassed"]
    expect_reset(talk.peer)


@pytest.mark.parametrize("held", [False, True])
def test_sessions_outlive_their_interface_being_recreated(rig, stage, held):
    talk = stage.open()
    talk.exchange()
    stage.suffer()
    if held:
        stage.crash()
    stage.daemon.freeze()
    recreate_interface(rig)
    talk.peer_sends(100)
    time.sleep(1)
    stage.daemon.thaw()
    wait_until(lambda: Hook(rig, EGRESS).names() == ["hf_out_eth"])
    if held:
        stage.restart()
    talk.verify()


def test_a_commit_is_acknowledged_through_an_interface_that_was_recreated(rig, stage):
    talk = stage.open()
    talk.exchange()
    talk.peer_sends(100)
    talk.app_reads(100)
    with rig.net.dropping("tcp dport 7000"):  # No answer to a repeat can carry the ACK.
        time.sleep(0.3)  # For the kernel's delayed ACK.
        recreate_interface(rig)

        def a_commit_gets_through():
            talk.app_commits(talk.committed + 1)
            time.sleep(0.2)
            return talk.trace().acknowledged() == talk.committed

        wait_until(a_commit_gets_through)
    talk.app_commits()
    talk.verify()


def test_an_address_that_the_filter_has_yet_to_learn_draws_no_reset(rig, address):
    stage = Stage(rig, address, top=SMALL)
    talk = stage.open()
    talk.exchange()
    stage.daemon.kill()
    stage.crash()
    rig.net.replace_host()
    rig.net.host.ip("link set eth0 up")
    daemon = rig.start_daemon()
    daemon.freeze()
    rig.net.host_up()
    talk.peer_sends(100)
    time.sleep(1)
    daemon.thaw()
    stage.restart()
    talk.verify()


def test_flushed_firewall_rules_come_back(rig, stage):
    talk = stage.open()
    rules = rig.net.host.run("nft", "list", "ruleset")
    for damage in ("flush ruleset", "flush chain inet holdfast input"):
        rig.net.host.nft(damage)
        wait_until(lambda: sorted(rig.net.host.run("nft", "list", "ruleset").splitlines())
                   == sorted(rules.splitlines()))
    talk.verify()


def test_only_the_listed_interfaces_are_covered(rig):
    stage = Stage(rig, top=SMALL + 'interfaces = ["later0"]')
    assert covered(rig) == {"lo"} and Hook(rig, EGRESS).ids() == []
    with rig.net.terminal.open_socket() as peer, pytest.raises(TimeoutError):
        peer.settimeout(1)
        peer.connect((HOST, PORT))  # Never served unprotected by mistake.
    rig.net.host.ip("tuntap add later0 mode tun")
    wait_until(lambda: Hook(rig, EGRESS, "later0").names() == ["hf_out_raw"])
    reload(rig, top=SMALL + 'interfaces = ["eth0"]')
    assert covered(rig) == {"lo", "eth0"} and Hook(rig, EGRESS, "later0").ids() == []
    talk = stage.open()
    rig.write_config(top=SMALL + "interfaces = []")
    assert "sessions are using eth0" in refusal(rig, "reload")
    talk.verify()


def test_the_self_test_notices_a_firewall_that_would_stop_a_splice(rig):
    rules = ("table inet strict { chain out { type filter hook output priority 0; policy drop;"
             " meta l4proto != tcp accept; ct state { established, new %s } accept; }; }")
    rig.net.host.nft(rules % "")
    daemon = rig.start_daemon(top=SMALL)
    assert "firewall" in ask(rig, "status")["self_test"]
    assert "untracked" in rig.cli("check", "--config", rig.config_path, check=False).stdout
    daemon.terminate()
    rig.net.host.nft("delete table inet strict\n" + rules % ", untracked")
    capture = rig.capture()
    rig.start_daemon()
    assert ask(rig, "status")["self_test"] == "passed"
    assert capture.segments() == []
