"""A run fails for what goes wrong inside, although every terminal is served."""

import pytest

from drilling import BIN, fault

CARDS = """
duration_s = 1
[[class]]
name = "card"
count = 10
rate = 20
"""


def programs_with(folder, name, script):
    """Arguments for the drill, which put a shell script ahead of one program."""
    (folder / "bin").mkdir()
    (other,) = {"holdfast", "holdfast-gateway"} - {name}
    (folder / "bin" / other).symlink_to(BIN / other)
    (folder / "bin" / name).write_text(f'#!/bin/sh\ncd {folder}\n{script}\nexec {BIN / name} "$@"')
    (folder / "bin" / name).chmod(0o755)
    return "--bin", folder / "bin"


def assert_fails_only_with(result, words):
    assert result["exit_status"] == 1 and result["promise_violations"] == 0
    assert any(words in problem for problem in result["problems"]), result["problems"]


def test_a_worker_that_crashes(drill, tmp_path):
    crash = f"""parent=$(cat {tmp_path}/pid)
        kill -ABRT $(grep -lx "PPid:.$parent" /proc/[0-9]*/status | head -1 | cut -d/ -f3)"""
    cards = CARDS.replace("duration_s = 1", "duration_s = 5")  # A search of /proc can be slow.
    result = drill.run(cards + fault(0.5, "run", command=crash),
                       *programs_with(tmp_path, "holdfast-gateway", "ulimit -c 0; echo $$ > pid"))
    assert_fails_only_with(result, "a worker was killed by signal 6")


def test_a_gateway_that_dies_during_a_fault_that_cannot_cause_it(drill, tmp_path):
    """It dies well after the command that arms it, and the link's fault lasts beyond that."""
    script = "[ -e armed ] || (until [ -e armed ]; do sleep 0.1; done; sleep 3; kill -9 $$) &"
    result = drill.run(CARDS + fault(0, "run", command=f"touch {tmp_path}/armed")
                       + fault(0, "link", for_s=10, rtt_ms=1),
                       *programs_with(tmp_path, "holdfast-gateway", script))
    assert_fails_only_with(result, "the gateway was killed by signal 9")


def test_an_upgrade_whose_standby_never_serves(drill, tmp_path):
    script = 'case "$*" in *--standby*) mkdir once && echo standing by && exit 1; esac'
    result = drill.run(CARDS + fault(0.5, "upgrade"),
                       *programs_with(tmp_path, "holdfast-gateway", script))
    assert_fails_only_with(result, "the new gateway never served")


def test_a_daemon_that_fails_as_it_stops(drill, tmp_path):
    script = f"""[ "$1" = daemon ] && {{ trap 'exit 3' TERM; {BIN}/holdfast "$@"; }}"""
    result = drill.run(CARDS + fault(0.5, "daemon-restart"),
                       *programs_with(tmp_path, "holdfast", script))
    assert_fails_only_with(result, "the daemon did not end well")


def test_a_long_wait_that_no_fault_explains(drill, tmp_path):
    script = """setsid sh -c "until ss -Htn state established | grep -q .; do sleep 0.1; done
        sleep 3; kill -STOP -$$; sleep 12; kill -CONT -$$" &"""
    result = drill.run(CARDS.replace("duration_s = 1", "duration_s = 10"),
                       *programs_with(tmp_path, "holdfast-gateway", script))
    assert_fails_only_with(result, "with no fault in progress")
    assert result["long_waits"] == 10 and result["longest_wait_s"] > 10


def test_damaged_records(drill):
    result = drill.run(CARDS, "--gateway", BIN / "holdfast-gateway-damaged-record")
    assert_fails_only_with(result, "damaged records")


@pytest.mark.parametrize("store, lost, passes",
                         [("old-copy", 1000, True), ("old-copy", 2000, False), (None, 1, False)])
def test_only_a_restore_explains_lost_records(drill, tmp_path, store, lost, passes):
    script = f"""mkdir once && echo the store is an old copy, and lacks up to 1000 records
        seq -f 'holdfast-gateway: lost record %g of store 1' {lost}"""
    faults = fault(0.2, "copy-store") + fault(0.6, "kill", store=store) if store else ""
    result = drill.run("resets_expected = true\ndaemon.hold_seconds = 3\n" + CARDS + faults,
                       *programs_with(tmp_path, "holdfast-gateway", script))
    if passes:
        assert result["exit_status"] == 0
    else:
        assert_fails_only_with(result, "more than a restore explains")


def test_a_status_that_fails_in_the_soak(drill, tmp_path):
    script = '[ "$1" = status ] && [ -e mute ] && exit 1'
    result = drill.run(CARDS + fault(0, "run", command=f"touch {tmp_path}/mute")
                       + '[soak]\nfaults = 1\nkinds = ["link"]\ngap_s = 0\nlongest_s = 0',
                       *programs_with(tmp_path, "holdfast", script))
    assert_fails_only_with(result, "no status")
