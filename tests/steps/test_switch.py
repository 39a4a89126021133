"""The example switch, killed at every point of a step. Each payment is made exactly once."""
import collections
import contextlib
import json
import random
import shutil
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import HOST, PORT, expect_reset, wait_until
from harness.network import endpoint
from harness.rig import program
from script_bed import UPSTREAM, Lines, accept_lines, listen_upstream

NEVER_MS = 3_600_000


class Issuer(threading.Thread):
    """Takes one link. It never answers the debit of a payment whose id starts with "lost"."""

    def __init__(self, rig):
        super().__init__(daemon=True)
        self.listener = listen_upstream(rig)
        self.seen = collections.defaultdict(collections.Counter)
        self.answers = threading.Event()
        self.answers.set()
        self.link = None
        self.start()

    def run(self):
        self.link = accept_lines(self.listener)
        self.link.socket.settimeout(None)
        with contextlib.suppress(OSError):
            while line := self.link.hear():
                what, name = line.split()
                self.seen[what][name] += 1
                self.answers.wait()
                if what == "reverse":
                    self.link.say(f"reversed {name}")
                elif not name.startswith("lost"):
                    self.link.say(f"debited {name}")


def start_switch(rig, timeout_ms=NEVER_MS, most_open=1000, **faults):
    env = {"FAULT_DIR": str(rig.dir)} | {f"FAULT_{k.upper()}": str(v) for k, v in faults.items()}
    return rig.spawn(program("steps-switch-faulty"), endpoint(HOST), rig.dir / "store", UPSTREAM,
                     str(timeout_ms), str(most_open), env=env)


def pay(terminal, *names):
    terminal.say(*(f"pay {name}" for name in names))
    return sorted(terminal.hear() for _ in names)


def open_switch(rig, terminals, **options):
    """Returns once each terminal has had a payment approved."""
    rig.start_daemon(service=f'upstreams = ["{UPSTREAM}"]')
    issuer, switch = Issuer(rig), start_switch(rig, **options)
    wait_until(lambda: rig.net.host.run("ss", "-Hltn", f"sport = {PORT}"), "the listener")
    terminals = [Lines(rig.connect()) for _ in range(terminals)]
    names = (f"first{number}" for number in range(10**6))
    for terminal in terminals:
        wait_until(lambda: pay(terminal, next(names))[0].startswith("approved"), "the link")
    return issuer, switch, terminals


def debits_of(issuer):
    debits = issuer.seen["debit"].copy()
    return {name: count for name, count in debits.items() if "first" not in name}


POINTS = {"recv": 8, "commit": 8, "pwritev": 8, "fdatasync": 8, "send": 8}


@pytest.mark.parametrize("call,step", [(call, step) for call in POINTS
                                       for step in range(POINTS[call])])
def test_a_kill_at_any_point_of_a_payment_leaves_it_made_once(rig, call, step):
    issuer, switch, [terminal] = open_switch(rig, 1)
    switch.kill()
    faulty = start_switch(rig, call=call, step=step)

    def restart():
        assert faulty.wait(20) == -signal.SIGKILL
        start_switch(rig)

    with ThreadPoolExecutor() as pool:
        restarted = pool.submit(restart)
        for name in "abcd":
            assert pay(terminal, name) == [f"approved {name}"]
        restarted.result()
    assert pay(terminal, "last") == ["approved last"]
    assert debits_of(issuer) == dict.fromkeys([*"abcd", "last"], 1)
    assert not issuer.seen["reverse"]


def test_second_requests_and_idle_sessions_go_on_although_a_first_reply_never_comes(rig):
    issuer, switch, terminals = open_switch(rig, 300)  # More than one step of a resume.
    switch.kill()
    terminals[0].say("pay lost")
    for number, terminal in enumerate(terminals[1:280]):
        terminal.say(f"pay a{number}")
    start_switch(rig)
    for number, terminal in enumerate(terminals[1:280]):
        assert terminal.hear() == f"approved a{number}"
        terminal.say(f"pay b{number}")
    for number, terminal in enumerate(terminals[1:280]):
        assert terminal.hear() == f"approved b{number}"
    rig.wait_status(live=len(terminals) + 1)
    assert set(debits_of(issuer).values()) == {1}


def pay_through_kills(rig, kills, timeout_ms, for_at_least=0):
    """Returns the issuer, and each payment's answer."""
    issuer, switch, terminals = open_switch(rig, 8)
    killing, answers = True, {}

    def keep_paying(number):
        for round in range(10**9):
            names = sorted(f"{number}-{round}-{each}" for each in range(6))
            heard = dict(line.split()[::-1] for line in pay(terminals[number], *names))
            assert sorted(heard) == names
            answers.update(heard)
            time.sleep(0.005)
            if not killing:
                return

    with ThreadPoolExecutor(len(terminals)) as pool:
        payers = [pool.submit(keep_paying, number) for number in range(len(terminals))]
        try:
            for more in random.Random(1).choices(range(100, 400), k=kills):
                switch.kill()
                switch = start_switch(rig, timeout_ms)
                time.sleep(for_at_least)  # No row is due in the first second.
                goal = len(answers) + more
                wait_until(lambda: len(answers) >= goal, "more payments", 60)
        finally:
            killing = False
        for payer in payers:
            payer.result()
    return issuer, answers


def test_many_payments_in_flight_are_each_made_once_through_many_kills(rig):
    issuer, answers = pay_through_kills(rig, 10, NEVER_MS)
    assert set(answers.values()) == {"approved"}
    assert debits_of(issuer) == dict.fromkeys(answers, 1)
    assert not issuer.seen["reverse"]


def test_a_payment_whose_answer_races_its_time_out_is_approved_or_reversed_and_never_both(rig):
    issuer, answers = pay_through_kills(rig, 2, timeout_ms=2, for_at_least=1.3)
    declined = {name for name, answer in answers.items() if answer == "declined"}
    wait_until(lambda: declined <= set(issuer.seen["reverse"].copy()), "the reversals")
    assert set(issuer.seen["reverse"].copy()) == declined
    assert debits_of(issuer) == dict.fromkeys(answers, 1)


@pytest.mark.parametrize("step", range(4))
def test_a_kill_around_a_time_out_leaves_it_declined_once_and_reversed(rig, step):
    issuer, switch, [terminal] = open_switch(rig, 1)
    switch.kill()
    faulty = start_switch(rig, timeout_ms=100, call="commit", step=2 + step)
    terminal.say("pay lost")
    assert faulty.wait(20) == -signal.SIGKILL
    start_switch(rig)
    assert terminal.hear() == "declined lost"
    wait_until(lambda: issuer.seen["reverse"]["lost"], "the reversal")
    assert pay(terminal, "next") == ["approved next"]
    assert debits_of(issuer) == {"lost": 1, "next": 1}


def test_a_payment_that_has_timed_out_is_not_debited_again(rig):
    issuer, switch, [terminal] = open_switch(rig, 1)
    switch.kill()
    hasty = start_switch(rig, timeout_ms=100)
    assert pay(terminal, "lost") == ["declined lost"]
    wait_until(lambda: issuer.seen["reverse"]["lost"], "the reversal")
    hasty.kill()
    start_switch(rig)
    # Each of these answers follows all that the issuer has sent before.
    assert pay(terminal, "first-again1") == ["approved first-again1"]
    assert pay(terminal, "lost") == ["declined lost"]
    assert pay(terminal, "first-again2") == ["approved first-again2"]
    assert debits_of(issuer) == {"lost": 1}


@pytest.mark.parametrize("leave", [Lines.reset, lambda terminal: terminal.socket.close()],
                         ids=["RST", "FIN"])
@pytest.mark.parametrize("in_an_outage", [False, True])
def test_a_payment_is_reversed_if_its_terminal_leaves_before_the_approval(rig, leave, in_an_outage):
    issuer, switch, [terminal, other] = open_switch(rig, 2)
    issuer.answers.clear()
    terminal.say("pay left")
    wait_until(lambda: issuer.seen["debit"]["left"], "the debit")
    if in_an_outage:
        switch.kill()
    leave(terminal)
    issuer.answers.set()
    if in_an_outage:
        start_switch(rig)
    wait_until(lambda: issuer.seen["reverse"]["left"], "the reversal")
    assert pay(other, "next") == ["approved next"]
    assert debits_of(issuer) == {"left": 1, "next": 1}


def test_an_id_that_the_issuer_could_not_answer_costs_only_its_terminal(rig):
    issuer, _, [terminal, other] = open_switch(rig, 2)
    assert pay(terminal, "x" * 90) == ["approved " + "x" * 90]
    terminal.say("pay " + "y" * 91)
    expect_reset(terminal.socket)
    assert pay(other, "next") == ["approved next"]
    assert debits_of(issuer) == {"x" * 90: 1, "next": 1}


def test_an_old_copy_of_the_store_reverses_no_payment_that_was_approved_since(rig):
    issuer, switch, [terminal] = open_switch(rig, 1, timeout_ms=5000)
    issuer.answers.clear()
    terminal.say("pay good")
    wait_until(lambda: issuer.seen["debit"]["good"], "the debit")
    switch.freeze()
    shutil.copytree(rig.dir / "store", rig.dir / "copy")
    switch.thaw()
    issuer.answers.set()
    assert terminal.hear() == "approved good"
    switch.kill()
    shutil.rmtree(rig.dir / "store")
    (rig.dir / "copy").rename(rig.dir / "store")
    (rig.dir / "store/accept-loss").touch()
    switch = start_switch(rig)
    wait_until(lambda: "payment good is open in an old copy" in switch.output(), "the report")


def test_an_id_that_is_under_way_is_declined_to_another_terminal(rig):
    issuer, _, [first, second] = open_switch(rig, 2)
    issuer.answers.clear()
    first.say("pay same")
    wait_until(lambda: issuer.seen["debit"]["same"], "the debit")
    second.say("pay same")
    assert second.hear() == "declined same"
    issuer.answers.set()
    assert first.hear() == "approved same"
    assert debits_of(issuer) == {"same": 1}


def test_a_repeat_of_a_payment_whose_approval_was_lost_is_neither_debited_nor_reversed(rig):
    issuer, _, [old, new] = open_switch(rig, 2)
    issuer.answers.clear()
    old.say("pay again", "pay once")
    wait_until(lambda: issuer.seen["debit"].keys() & {"again", "once"}, "a debit")
    port = old.socket.getsockname()[1]
    with rig.net.dropping(f"tcp dport {port} tcp sport {PORT}"):
        issuer.answers.set()
        unacknowledged = str(len("approved again\napproved once\n"))
        wait_until(lambda: rig.net.host.run("ss", "-Htn", f"dport = {port}").split()[2]
                   == unacknowledged, "both approvals")
        assert pay(new, "again") == ["approved again"]
        old.reset()
        wait_until(lambda: issuer.seen["reverse"]["once"], "the reversal")
    assert pay(new, "last") == ["approved last"]
    assert debits_of(issuer) == dict.fromkeys(["again", "once", "last"], 1)
    assert list(issuer.seen["reverse"]) == ["once"]


def test_a_reversal_that_finds_no_payment_is_kept_and_that_payment_is_declined(rig):
    issuer, switch, [old, new] = open_switch(rig, 2)
    new.say("reverse early")
    assert new.hear() == "reversed early"
    wait_until(lambda: issuer.seen["reverse"]["early"], "the reversal")
    assert pay(new, "last") == ["approved last"]
    switch.kill()
    start_switch(rig)
    assert pay(old, "early") == ["declined early"]
    assert debits_of(issuer) == {"last": 1}


def test_the_loss_of_a_second_approval_does_not_reverse_the_first(rig):
    issuer, _, [terminal, other] = open_switch(rig, 2)
    assert pay(terminal, "twice") == ["approved twice"]
    port = terminal.socket.getsockname()[1]
    with rig.net.dropping(f"tcp dport {port} tcp sport {PORT}"):
        terminal.say("pay twice", "pay once")
        unacknowledged = str(len("approved twice\napproved once\n"))
        wait_until(lambda: rig.net.host.run("ss", "-Htn", f"dport = {port}").split()[2]
                   == unacknowledged, "both approvals")
        terminal.reset()
        wait_until(lambda: issuer.seen["reverse"]["once"], "the reversal")
    assert pay(other, "last") == ["approved last"]
    assert list(issuer.seen["reverse"]) == ["once"]


def test_the_rows_of_approved_payments_have_no_due_time(rig):
    """The switch of 0.5.0 reverses the payment of any row that falls due."""
    _, switch, [terminal] = open_switch(rig, 1)
    assert pay(terminal, "kept") == ["approved kept"]
    switch.kill()
    listed = rig.cli("store", "rows", rig.dir / "store", "--json").stdout
    [row] = [each for each in json.loads(listed) if each["key"] == "done kept"]
    assert not row.get("due")


def test_payments_beyond_the_limit_are_declined_and_never_reach_the_issuer(rig):
    issuer, _, [terminal] = open_switch(rig, 1, most_open=5)
    issuer.answers.clear()
    terminal.say(*(f"pay {number}" for number in range(40)))
    assert [terminal.hear().split()[0] for _ in range(35)] == 35 * ["declined"]
    issuer.answers.set()
    assert [terminal.hear().split()[0] for _ in range(5)] == 5 * ["approved"]
    assert pay(terminal, "last") == ["approved last"]
    assert len(debits_of(issuer)) == 6 and not issuer.seen["reverse"]


def test_a_reversal_is_repeated_ever_more_rarely_on_each_link(rig):
    rig.start_daemon(service=f'upstreams = ["{UPSTREAM}"]')
    listener = listen_upstream(rig)
    switch, link = start_switch(rig, timeout_ms=20), accept_lines(listener)
    Lines(rig.connect()).say("reverse it")
    assert [link.hear() for _ in range(6)] == 6 * ["reverse it"]
    link.reset()
    link = accept_lines(listener)
    assert [link.hear() for _ in range(6)] == 6 * ["reverse it"]
    switch.kill()
    listed = rig.cli("store", "rows", rig.dir / "store", "--json", "--payload").stdout
    [value] = [each["value_hex"] for each in json.loads(listed) if each["key"] == "undo it"]
    assert int(bytes.fromhex(value).split()[1]) >= 16  # Time-outs since the first copy


def test_old_outcomes_are_swept_page_by_page(rig):
    issuer, switch, [terminal] = open_switch(rig, 1)
    names = [f"{number:04}" for number in range(1200)]
    for first in range(0, len(names), 200):
        assert all("approved" in each for each in pay(terminal, *names[first:first + 200]))
    switch.kill()
    start_switch(rig, hours_ahead=26)
    wait_until(lambda: not any(each["key"].startswith("done ") for each in json.loads(
        rig.cli("store", "rows", rig.dir / "store", "--json").stdout)), "the sweep")
    assert pay(terminal, "last") == ["approved last"]
