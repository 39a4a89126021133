"""An operator sees what keeps ending the process, and can end that without losing its bytes."""
import json
import signal
import sys

import pytest
from harness import HOST, TERMINAL, expect_reset, wait_until
from harness.network import endpoint
from script_bed import (CRASHES_APPLICATION, PYTHON, Lines, ScriptBed, accept_lines, closed_step_of,
                        listen_upstream, skip_time_for_rollback, undelivered, wait_acknowledged)
from test_gateway import name_at_home_in

DEADLY = "crash /nowhere"
VERDICT = "keeps taking the process down, and waits"
# "crash KEY" faults in the worker that has the row, and a close faults if the row "closes" exists.
WORKER = """
import os, resource, sys
from holdfast import Framing, Gateway, ServerOptions, StepKind, Steps
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
_, address, tree, number, count = sys.argv
options = ServerOptions(listen=address, directory=f"{tree}/store-{number}",
                        framing=Framing.delimiter(b"\\n"))
place = Gateway(f"{tree}/gateway", int(number), int(count)) if count != "1" else None
steps = Steps(options, gateway=place)
print("ready", file=sys.stderr)
for step in steps:
    verb, _, key = step.body.partition(b" ")
    if step.kind == StepKind.CLOSED and not place and step.get(b"closes"):
        os.abort()
    if verb == b"crash" and step.get(key):
        os.abort()
    if verb == b"link":
        step.make_upstream(step.connection, 0)
        step.send_body(step.connection, b"done")
    if verb == b"put":
        step.put(key, b"here")
        step.send_body(step.connection, b"done")
    step.commit()
"""


def ask(rig, *words):
    return json.loads(rig.cli(*words, "--json").stdout)


def crash_twice(first, spawn):
    assert first.wait(20) == -signal.SIGABRT
    assert spawn().wait(20) == -signal.SIGABRT


def convict(bed, peer, *lines):
    peer.say(DEADLY, *lines)
    crash_twice(bed.process, bed.spawn)
    bed.start()
    bed.process.wait_for(VERDICT)
    wait_acknowledged(peer)


def test_a_deadly_message_is_named_shown_and_discarded(rig):
    bed, store = ScriptBed(rig), rig.dir / "store"
    guilty, other = bed.client(), bed.client()
    peer = endpoint(*guilty.socket.getsockname())
    assert ask(rig, "set-aside", "list", store) == []
    convict(bed, guilty, "put behind x -1")
    wait_until(lambda: f"the session of {peer} keeps ending" in rig.cli("status").stdout, "status")
    wait_until(lambda: "set events aside" in rig.cli("why", TERMINAL).stdout, "why")
    (event,) = ask(rig, "set-aside", "list", store)
    assert (event["state"], event["kind"], event["peer"]) == ("set_aside", "message", peer)
    assert "crash" not in rig.cli("set-aside", "list", store).stdout
    assert DEADLY in rig.cli("set-aside", "show", store, event["id"]).stdout
    mistake = rig.cli("set-aside", "discard", store, "0" * 16, check=False)
    assert mistake.returncode == 1 and "nothing is set aside" in mistake.stderr

    rig.cli("set-aside", "discard", store, event["id"])
    expect_reset(guilty.socket)
    assert closed_step_of(guilty, other).startswith(f"{CRASHES_APPLICATION}|")
    assert undelivered(guilty, other) == [DEADLY, "put behind x -1"]
    assert ask(rig, "set-aside", "list", store) == []
    wait_until(lambda: rig.status()["health"]["set_aside"] == 0, "the count")


def test_an_upstreams_suspect_is_discarded_between_two_crashes_and_its_link_goes_on(rig):
    listener = listen_upstream(rig)
    bed, store = ScriptBed(rig), rig.dir / "store"
    issuer = accept_lines(listener)
    assert issuer.hear() == "hello 0"
    issuer.id = issuer.ask("id")
    issuer.say(DEADLY)
    crash_twice(bed.process, bed.spawn)
    (event,) = ask(rig, "set-aside", "list", store)
    assert event["state"] == "suspected"
    assert ask(rig, "set-aside", "discard", store, event["id"])[0]["state"] == "requested"
    bed.start()
    assert issuer.ask("echo next") == "next"
    assert undelivered(issuer, issuer) == [DEADLY]


@pytest.mark.parametrize("is_running", [True, False])
def test_the_message_of_a_culprit_that_an_operator_has_reset_is_never_tried_again(rig, is_running):
    bed = ScriptBed(rig)
    guilty, other = bed.client(), bed.client()
    convict(bed, guilty)
    if not is_running:
        bed.process.kill()
    rig.cli("reset", "--peer", endpoint(*guilty.socket.getsockname()))
    if not is_running:
        bed.start()
    closed_step_of(guilty, other)
    assert undelivered(guilty, other) == [DEADLY]


def start_worker(rig, number, count):
    worker = rig.spawn(sys.executable, "-c", WORKER, endpoint(HOST), rig.dir, str(number),
                       str(count), env=PYTHON)
    wait_until(lambda: "ready" in worker.output() or not worker.running(), "the worker", 60)
    return worker


def discard_all(rig, kind):
    (event,) = ask(rig, "set-aside", "list", rig.dir)
    assert event["kind"] == kind
    rig.cli("set-aside", "discard", rig.dir, event["id"])


def test_a_deadly_close_is_discarded(rig):
    rig.start_daemon()
    worker = start_worker(rig, 0, 1)
    leaving, other = Lines(rig.connect()), Lines(rig.connect())
    assert (leaving.ask("put closes"), other.ask("put x")) == ("done", "done")
    leaving.reset()
    crash_twice(worker, lambda: start_worker(rig, 0, 1))
    start_worker(rig, 0, 1).wait_for(VERDICT)
    discard_all(rig, "closed")
    wait_until(lambda: len(ask(rig, "store", "sessions", rig.dir)) == 1, "the session to go")
    assert other.ask("put y") == "done"


@pytest.mark.parametrize("by, is_link", [("time", False), ("operator", False), ("time", True)])
def test_a_deadly_step_that_has_moved_is_given_up_and_frees_its_address(rig, by, is_link):
    rig.start_daemon()
    start_worker(rig, 0, 2)
    guilty = Lines(rig.connect())
    here, there = (f"login {name_at_home_in(worker, 2)}" for worker in (0, 1))
    assert guilty.ask(f"put {here}") == "done"
    home = start_worker(rig, 1, 2)
    assert guilty.ask(f"put {there}") == "done"
    assert not is_link or guilty.ask("link") == "done"
    guilty.say(f"crash {there}")
    crash_twice(home, lambda: start_worker(rig, 1, 2))
    home = start_worker(rig, 1, 2)
    home.wait_for(VERDICT)
    if by == "operator":
        wait_until(lambda: ask(rig, "set-aside", "list", rig.dir)[0]["bytes"], "its row")
        discard_all(rig, "message")
    else:
        home.kill()
        assert start_worker(rig, 1, 2).wait(20) == -signal.SIGABRT
        skip_time_for_rollback(rig.dir / "store-1")
        start_worker(rig, 1, 2)
    (kept,) = wait_until(lambda: ask(rig, "store", "undelivered", rig.dir, "--payload"), "the row")
    assert bytes.fromhex(kept["value_hex"]).decode() == f"crash {there}\n"
    if is_link:
        assert guilty.ask(f"put {there}") == "done"
        return
    expect_reset(guilty.socket)
    assert Lines(rig.connect()).ask(f"put {here}") == "done"
    wait_until(lambda: [each["reason"] for each in ask(rig, "resets")] == ["crashes_application"],
               "the reason")
