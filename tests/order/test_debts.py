"""Stored input holds later connections back from before it is written until it is handled."""
import contextlib
import select
import time

import pytest
from harness import HOST, PORT, wait_until
from harness.hooks import INGRESS, Hook
from harness.network import endpoint
from harness.rig import Rig
from test_connections import send_reversal
from tills_and_book import QUIET_SECONDS, Caller, Tills

stores_input = pytest.mark.parametrize("kind", ["steps", "streams"])


@stores_input
def test_a_reversal_waits_for_a_payment_whose_worker_died_in_saving_it(rig: Rig, kind: str) -> None:
    tills = Tills(rig, kind)
    first, _ = tills.start(0), tills.start(1)
    payer, hold = tills.call(0), tills.make_hold()
    payer.ask("hello")
    stall = tills.stall_disk()
    payer.say(f"hold {hold}")
    first.wait_for("stalled")
    first.kill()
    payer.reset()
    reverser = send_reversal(tills)
    stall.unlink()
    hold.unlink()
    tills.start(0)
    reverser.hear()


@pytest.mark.parametrize("abandoned", ["serve", "drop"])
def test_a_payment_keeps_its_age_if_its_resume_draws_a_reset(rig: Rig, abandoned: str) -> None:
    """With a handler, a long stall would shut the window, and keep the payment with its sender."""
    tills = Tills(rig, "steps", f'abandoned = "{abandoned}"')
    first, _ = tills.start(0), tills.start(1)
    payer, hold = tills.call(0), tills.make_hold()
    payer.ask("hello")
    payer.say(f"hold {hold}")
    first.wait_for("holding")
    payer.wait_acknowledged()
    stall = tills.stall_disk()
    hold.unlink()
    first.wait_for("stalled")
    first.kill()
    stall.unlink()
    check_a_payment_behind_stored_output(tills, payer, abandoned)


@pytest.mark.parametrize("abandoned", ["serve", "drop"])
def test_and_so_it_does_with_a_handler(rig: Rig, abandoned: str) -> None:
    tills = Tills(rig, "handler", f'abandoned = "{abandoned}"')
    first, _ = tills.start(0), tills.start(1)
    (payer := tills.call(0)).ask("hello")
    rig.net.router.run("nft", "add table inet loss; add chain inet loss data "
                       "{ type filter hook forward priority 0; }; "
                       f"add rule inet loss data tcp sport {PORT} tcp flags & psh != 0 drop")
    payer.say("unanswered")
    payer.wait_acknowledged()
    first.kill()
    rig.net.router.run("nft", "delete table inet loss")
    check_a_payment_behind_stored_output(tills, payer, abandoned)


def check_a_payment_behind_stored_output(tills: Tills, payer: Caller, abandoned: str) -> None:
    payer.say("payment")
    time.sleep(0.7)  # After a retransmission, only an ACK lets the FIN out.
    payer.socket.close()
    reverser = send_reversal(tills)
    tills.start(0)
    reverser.hear()
    if abandoned == "drop":
        assert "payment" not in tills.verbs()
        return
    assert tills.verbs()[-2:] == ["payment", "reversal"]
    assert int(tills.wait_for("payment")[1]) >= 900 * QUIET_SECONDS


def test_a_reversal_waits_for_a_stream_that_rolls_back(rig: Rig) -> None:
    tills = Tills(rig, "streams")
    first, _ = tills.start(0), tills.start(1)
    hold = tills.make_hold()
    (payer := tills.call(0)).say(f"retry {hold}")
    first.wait_for("rolled back")
    reverser = send_reversal(tills)
    hold.unlink()
    for each in reverser, payer:
        each.hear()
    assert tills.verbs() == ["retry", "reversal"]


def test_it_waits_for_a_row_that_a_successor_has_looked_at_in_judging(rig: Rig) -> None:
    tills = Tills(rig, "streams")
    first, _ = tills.start(0), tills.start(1)
    payer, hold = tills.call(0), tills.make_hold()
    payer.say(f"hold {hold}")
    first.wait_for("holding")
    first.kill()
    tills.spawn(0).wait_for("holding")
    reverser = send_reversal(tills)
    hold.unlink()
    reverser.hear()


@pytest.mark.parametrize("case", ["new_port", "same_port", "restarted"])
def test_it_waits_for_a_step_whose_session_ended_long_ago(rig: Rig, case: str) -> None:
    tills = Tills(rig, "steps", hold_seconds=1)
    first, _ = tills.start(0), tills.start(1)
    payer, hold = tills.call(0, 4000), tills.make_hold()
    payer.say(f"hold {hold}")
    payer.wait_acknowledged()
    payer.reset()
    if case == "same_port":
        payer = tills.call(0, 4000)
    if case == "restarted":
        first.kill()
    time.sleep(3)  # The hold time, and the sweep after it.
    if case == "restarted":
        tills.call(1).ask("later")  # A store that has gone holds nobody back for good.
        tills.start(0).wait_for("holding")
    reverser = send_reversal(tills)
    hold.unlink()
    reverser.hear()


def test_a_redial_from_the_same_port_is_served_if_the_store_has_paid(rig: Rig) -> None:
    tills = Tills(rig, "steps", hold_seconds=600)
    first, _ = tills.start(0), tills.start(1)
    payer, hold = tills.call(0, 4000), tills.make_hold()
    payer.say(f"hold {hold}")
    payer.wait_acknowledged()
    payer.reset()
    reverser = send_reversal(tills, 0, 4000)
    store = tills.store_of(first)
    first.kill()
    rig.start_puppet(listen=None, store_id=store).finish_recovery()
    assert tills.call(1).ask("later")[0] == "later"
    reverser.socket.close()


@pytest.mark.parametrize("port", ["new_port", "same_port"])
def test_a_debt_that_the_successor_does_not_repeat_ends_without_a_sweep(rig: Rig,
                                                                        port: str) -> None:
    rig.env["ORDER_LIMIT_MS"] = "600000"
    tills = Tills(rig, "steps", hold_seconds=600)
    first, _ = tills.start(0), tills.start(1)
    payer = tills.call(0, 4000)
    payer.say(f"hold {tills.make_hold()}")
    payer.wait_acknowledged()
    payer.reset()
    if port == "same_port":
        tills.call(0, 4000)
    reverser = send_reversal(tills)
    store = tills.store_of(first)
    first.kill()
    successor = rig.start_puppet(listen=None, store_id=store)
    successor.finish_recovery()
    successor.listen(endpoint(HOST))  # Unlike that call, it waits for the daemon.
    tills.daemon.kill()
    assert reverser.hear()[0] == "reversal"


def test_a_store_of_another_service_with_the_same_id_forgives_nothing(rig: Rig) -> None:
    tills = Tills(rig, "steps", '[[service]]\nname = "other"\nport = 7900\nuser = "root"')
    first, _ = tills.start(0), tills.start(1)
    payer, hold = tills.call(0), tills.make_hold()
    payer.say(f"hold {hold}")
    payer.wait_acknowledged()
    rig.start_puppet(listen=None, store_id=tills.store_of(first), service="other").finish_recovery()
    reverser = send_reversal(tills)
    select.select([reverser.socket], [], [], 2)
    assert "reversal" not in tills.verbs()
    hold.unlink()
    reverser.hear()


@stores_input
def test_a_debt_that_is_paid_while_the_table_moves_is_withdrawn(rig: Rig, kind: str) -> None:
    tills = Tills(rig, kind)
    first, _ = tills.start(0), tills.start(1)
    payer, hold = tills.call(0), tills.make_hold()
    payer.say(f"hold {hold}")
    first.wait_for("holding")
    payer.wait_acknowledged()
    with Hook(rig, INGRESS).table_frozen():
        hold.unlink()
        tills.wait_for("hold")
        time.sleep(1)  # Longer than the library waits for the filter.
    assert tills.call(1).ask("later")[0] == "later"


def test_a_record_that_ends_behind_the_refill_ends_its_entry(rig: Rig) -> None:
    tills = Tills(rig, "steps", hold_seconds=600)
    first, _ = tills.start(0), tills.start(1)
    (gone := tills.call(0)).ask("hello")
    first.kill()
    rig.wait_status(live=0, held=1)
    records = rig.dir / "control.sock.gateway.records"
    header = 4096

    def put(slots: bytes) -> None:
        with records.open("r+b") as file:
            file.seek(header)
            file.write(slots)

    still_open = records.read_bytes()[header:]
    gone.reset()
    wait_until(lambda: sum(rig.status()["resets"].values()) == 1, "the record's end")
    ended = records.read_bytes()[header:]
    put(still_open)
    rig.drop_state()
    rig.wait_status(held=1)
    put(ended)
    tills.start(0)
    assert tills.call(1).ask("later")[0] == "later"
    rig.wait_status(held=0)


def test_a_row_gives_its_messages_however_long_its_store_was_away(rig: Rig) -> None:
    tills = Tills(rig, "streams", hold_seconds=1)
    first = tills.start(0)
    payer, hold = tills.call(0), tills.make_hold()
    payer.say(f"hold {hold}")
    first.wait_for("holding")
    first.kill()
    hold.unlink()
    wait_until(lambda: rig.status()["resets"].get("hold_expired") == 1, "the end of the hold")
    time.sleep(4)  # The hold time, and the sweep after it.
    tills.start(0)
    assert tills.verbs() == ["hold"]


def test_a_stream_that_waits_for_its_turn_notices_a_reset(rig: Rig) -> None:
    tills = Tills(rig, "streams")
    first, _ = tills.start(0), tills.start(1)
    tills.call(0).say(f"hold {tills.make_hold()}")
    first.wait_for("holding")
    reverser, rows = send_reversal(tills), rig.dir / "store-1"
    wait_until(lambda: any(rows.iterdir()), "its row")
    reverser.reset()
    wait_until(lambda: not any(rows.iterdir()), "the end of its Stream")


def test_a_redial_from_the_same_port_waits_for_a_step_that_is_not_yet_stored(rig: Rig) -> None:
    tills = Tills(rig, "steps")
    first = tills.start(0)
    other, payer, hold = tills.call(0), tills.call(0, 4000), tills.make_hold()
    for each in other, payer:
        each.ask("hello")
    stall = tills.stall_disk()
    other.say("other")
    first.wait_for("stalled")
    payer.say(f"hold {hold}")
    first.wait_for("holding")
    payer.reset()
    reverser = send_reversal(tills, 0, 4000)
    stall.unlink()
    select.select([reverser.socket], [], [], QUIET_SECONDS)
    hold.unlink()
    reverser.hear()
    assert tills.verbs()[-2:] == ["hold", "reversal"]


@stores_input
@pytest.mark.parametrize("ending", ["none", "reset", "same_port"])
def test_both_are_marked_once_a_store_has_been_away_for_the_hold_time(rig: Rig, kind: str,
                                                                      ending: str) -> None:
    rig.env["ORDER_LIMIT_MS"] = "600000"
    tills = Tills(rig, kind, hold_seconds=2)
    first, _ = tills.start(0), tills.start(1)
    payer, hold = tills.call(0, 4000), tills.make_hold()
    payer.say(f"hold {hold}", "payment")
    first.wait_for("holding")
    payer.wait_acknowledged()
    if ending != "none":
        payer.reset()
    if ending == "same_port":
        tills.call(0, 4000)
    first.kill()
    hold.unlink()
    silent = tills.call(1)
    assert tills.call(1).ask("reversal")[0].startswith("reversal+ahead")
    time.sleep(3)  # Until a sweep has passed over the debt.
    assert silent.ask("refund")[0].startswith("refund+ahead")
    tills.start(0)
    tills.wait_for("payment+late")


def leave_a_payment(rig: Rig, tills: Tills) -> None:
    """Store 0 has it, its terminal has reset, and only worker 1 is running."""
    first, _ = tills.start(0), tills.start(1)
    payer, hold = tills.call(0), tills.make_hold()
    payer.say(f"hold {hold}", "payment")
    first.wait_for("holding")
    payer.wait_acknowledged()
    payer.reset()
    wait_until(lambda: sum(rig.status()["resets"].values()) == 1, "the reset")
    first.kill()


def is_marked(tills: Tills) -> bool:
    caller = tills.call(1)
    verb = caller.ask("reversal")[0]
    caller.reset()
    return verb.startswith("reversal+ahead")


@stores_input
def test_and_so_they_are_after_a_table_loss(rig: Rig, kind: str) -> None:
    rig.env["ORDER_LIMIT_MS"] = "600000"
    tills = Tills(rig, kind, hold_seconds=2)
    leave_a_payment(rig, tills)
    for _ in range(2):
        rig.drop_state()
        assert is_marked(tills)
        time.sleep(3)  # Until a sweep has passed over the debt.
        assert is_marked(tills)
    (rig.dir / "hold").unlink()
    tills.start(0)
    tills.wait_for("payment+late")
    wait_until(lambda: not is_marked(tills), "the end of the marks")


def marks_last_until_the_payment_is_handled(rig: Rig, tills: Tills) -> None:
    assert is_marked(tills)
    tills.start(0).wait_for("holding")
    time.sleep(1)  # A sweep finds the store's owner.
    waiter = tills.call(1)
    waiter.say("refund")
    select.select([waiter.socket], [], [], QUIET_SECONDS)
    assert "refund" not in tills.verbs()
    (rig.dir / "hold").unlink()
    wait_until(lambda: not is_marked(tills), "the end of the marks")
    tills.wait_for("payment+late")


def test_a_reversal_is_marked_once_a_full_table_has_dropped_the_debt(rig: Rig) -> None:
    rig.env["ORDER_LIMIT_MS"] = "600000"
    tills = Tills(rig, "steps", top="max_sessions = 8", hold_seconds=2)
    leave_a_payment(rig, tills)
    callers = []

    def take_a_place() -> bool:
        with contextlib.suppress(OSError, AssertionError):
            caller = tills.call(1)
            caller.ask("hello")
            callers.append(caller)
        return len(callers) == 8

    wait_until(take_a_place, "all of the table's places")
    for each in callers:
        each.reset()
    rig.config_path.write_text(rig.config_path.read_text().replace("max_sessions = ",
                                                                   "max_sessions = 100"))
    rig.cli("reload")
    marks_last_until_the_payment_is_handled(rig, tills)


@pytest.mark.parametrize("daemon", ["stays", "dies_before_it_saves"])
def test_and_so_it_is_after_a_reboot(rig: Rig, daemon: str) -> None:
    rig.env["ORDER_LIMIT_MS"] = "600000"
    tills = Tills(rig, "steps", hold_seconds=600)
    leave_a_payment(rig, tills)
    (saved,) = wait_until(lambda: list(rig.dir.glob("*/*.marks")), "saved marks")
    wait_until(lambda: saved.read_bytes().partition(b"\ndebtors ")[2].count(b"=") == 2,
               "the saved list of stores")
    before = saved.read_bytes()
    tills.reboot()
    if daemon != "stays":
        tills.daemon.kill()
        saved.write_bytes(before)
        rig.start_daemon()
    tills.start(1)
    marks_last_until_the_payment_is_handled(rig, tills)
