"""Other products, administrators and the network disturb the filter's hooks and rules."""
import subprocess
import time

import pytest

from harness import PORT, Stage, expect_reset, wait_until
from harness.hooks import has_tcx
from harness.network import HOST, HOST_MAC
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
    if has_tcx():
        rig.net.host.run("tc", "qdisc", "add", "dev", "eth0", "clsact")
        rig.net.host.run("tc", "qdisc", "del", "dev", "eth0", "clsact")
    talk.peer_sends(100)
    stage.suffer("table-lost-then-crash")
    talk.verify()
    assert hooks[1].names() == ["hf_out_eth", "rival", "rival"]
    rig.cli("detach", "--reset")
    assert [hook.ids() for hook in hooks] == rivals


LOSSES = ["nothing", "frozen daemon", "dead daemon", "flush and frozen daemon"]


def lose(rig, stage, what):
    if "frozen" in what:
        stage.daemon.freeze()
    if "dead" in what:
        stage.daemon.kill()
    if "flush" in what:
        rig.net.host.nft("flush ruleset")


def regain(rig, stage, what):
    if "frozen" in what:
        stage.daemon.thaw()
    if "dead" in what:
        stage.daemon = rig.start_daemon()


@pytest.mark.parametrize("also_lost", LOSSES)
@pytest.mark.parametrize("how", ["detached", "overtaken"])
def test_a_bypass_of_the_egress_hook_is_only_a_stall(rig, address, how, also_lost):
    """A rule of the host's also takes Holdfast's bit out of the packets' mark."""
    stage = Stage(rig, address, top=SMALL)
    talk = stage.open()
    talk.exchange()
    stage.suffer()
    lose(rig, stage, also_lost)
    rig.net.host.nft("table inet site { chain out { type route hook output priority -400;"
                     " meta mark set 0x2000; }; }")
    hook = Hook(rig, EGRESS)
    hook.detach_first() if how == "detached" else hook.add_rival(first=True)
    time.sleep(0.1)
    before = len(talk.trace().to_peer)
    talk.peer_sends(5000)
    talk.app_reads(5000)
    talk.app_writes(100)
    time.sleep(0.5)
    # Nothing of the socket's gets out. The filter may answer a late retry with a zero window.
    leaked = [each for each in talk.trace().to_peer[before:]
              if (each.flags, each.length, each.window, each.ack) != (".", 0, 0, talk.committed)]
    assert also_lost == "nothing" or leaked == []
    regain(rig, stage, also_lost)
    wait_until(lambda: hook.names() == ["hf_out_eth"] + ["rival"] * (how == "overtaken"))
    talk.assert_only_commits_acknowledged()
    talk.app_commits()  # After a time-out the peer sends no more until this is acknowledged.
    talk.verify()
    assert ask(rig, "resets") == []


def test_a_crash_draws_no_reset_while_both_hooks_are_away(rig, address):
    stage = Stage(rig, address, top=SMALL)
    talk = stage.open()
    talk.exchange()
    talk.peer_sends(100)
    stage.daemon.kill()
    for direction in INGRESS, EGRESS:
        Hook(rig, direction).detach_first()
    stage.crash()
    talk.peer_sends(100)
    time.sleep(1)
    stage.daemon = rig.start_daemon()
    stage.restart()
    talk.verify()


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


def detach_egress(rig):
    Hook(rig, EGRESS).detach_first()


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
def test_no_input_and_no_syn_gets_in_without_hook_rules_and_daemon(rig, stage, uncover):
    talk = stage.open()
    talk.exchange()
    lose(rig, stage, "flush and dead daemon")
    uncover(rig)
    talk.peer_sends(100)
    with pytest.raises(TimeoutError):
        rig.connect(timeout=1)
    assert talk.session.try_read() is None
    talk.assert_only_commits_acknowledged()
    rig.start_daemon()
    assert ask(rig, "status")["drops"]["unfiltered"] > 0
    assert reasons(rig, talk.peer) == ["filter_bypassed"]
    expect_reset(talk.peer)
    assert stage.open().session.protected


@pytest.mark.parametrize("uncover", [detach_egress, recreate_interface])
def test_losing_hook_rules_and_daemon_at_once_resets_the_sessions(rig, stage, uncover):
    talk = stage.open()
    talk.exchange()
    lose(rig, stage, "flush and dead daemon")
    uncover(rig)
    rig.net.host.nft("table inet mute { chain out { type filter hook output priority 0;"
                     " oif lo meta l4proto udp drop; }; }")
    assert "block UDP" in refusal(rig, "daemon", "--config", rig.config_path)
    rig.net.host.nft("delete table inet mute")
    rig.start_daemon()  # The one that could not reset them has left the signs as they were.
    assert reasons(rig, talk.peer) == ["filter_bypassed"]
    expect_reset(talk.peer)
    stage.open().exchange()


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
    for damage in ("flush ruleset", "flush chain inet holdfast hide", "delete table ip6 holdfast"):
        rig.net.host.nft(damage)
        wait_until(lambda: sorted(rig.net.host.run("nft", "list", "ruleset").splitlines())
                   == sorted(rules.splitlines()))
    talk.verify()


def test_damage_that_follows_a_repair_at_once_is_repaired_too(rig, stage):
    def rules():
        return sorted(rig.net.host.run("nft", "list", "ruleset").splitlines())

    whole = rules()
    vandal = rig.spawn("nft", "--interactive", stdin=subprocess.PIPE)
    vandal.popen.communicate(b"flush chain inet holdfast hide\n" * 300, timeout=60)
    wait_until(lambda: "restored the nftables table" in stage.daemon.output() and rules() == whole,
               "the rules")


def test_changes_to_anothers_table_do_not_repeat_a_repair(rig, stage):
    rig.net.host.nft("table inet other { set peers { type inet_service; }; }")
    busy = rig.spawn("nft", "--interactive", stdin=subprocess.PIPE)
    for port in range(600):
        if port == 100:
            busy.popen.stdin.write(b"flush chain inet holdfast hide\n")
        busy.popen.stdin.write(b"add element inet other peers { %d }\n" % port)
        busy.popen.stdin.flush()
        time.sleep(0.003)
    busy.popen.communicate(timeout=60)
    wait_until(lambda: "restored the nftables table" in stage.daemon.output(), "the repair")
    assert stage.daemon.output().count("restored the nftables table") == 1


def test_an_earlier_versions_rules_go_and_a_detach_leaves_none(rig):
    rig.net.host.nft("table inet holdfast { chain prerouting { type filter hook prerouting"
                     " priority raw - 10; meta mark & 0x1000 != 0 notrack; }; }")
    stage = Stage(rig, top=SMALL, service="drain = true")
    assert "prerouting" not in rig.net.host.run("nft", "list", "table", "inet", "holdfast")
    talk = stage.open()
    rig.cli("detach")
    stage.daemon.wait()
    assert rig.net.host.run("nft", "list", "tables") == ""
    talk.exchange()  # Neither guard stands in the way of an unprotected connection.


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
    checked = rig.cli("check", "--config", rig.config_path, check=False)
    assert checked.returncode == 1 and "sessions are using eth0" in checked.stdout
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


def test_an_idle_session_resumes_after_its_interface_has_joined_a_bridge(rig, stage):
    talk = stage.open()
    talk.exchange()
    with rig.net.dropping():  # The peer says nothing that could show its new way in.
        rig.net.host.ip(f"link add br0 address {HOST_MAC} type bridge", "addr flush dev eth0",
                        "route del default via fd42:1::1", "link set eth0 master br0")
        rig.net.host_up("br0")
        wait_until(lambda: covered(rig) == {"lo", "br0"}, "the bridge to be covered")
        stage.suffer()
        stage.suffer()
    talk.verify()
