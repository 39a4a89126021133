"""A later connection's input never overtakes input that was waiting when it opened."""
import select
import time

import pytest
from harness import HOST, PORT, wait_until
from harness.rig import Rig
from tills_and_book import QUIET_SECONDS, Caller, Tills

both_kinds = pytest.mark.parametrize("kind", ["handler", "steps"])
every_kind = pytest.mark.parametrize("kind", ["handler", "steps", "streams"])


def send_reversal(tills: Tills, number: int = 1, source_port: int = 0) -> Caller:
    """It has to be held back."""
    caller = tills.call(number, source_port)
    caller.say("reversal")
    select.select([caller.socket], [], [], QUIET_SECONDS)
    assert not any(verb.startswith("reversal") for verb in tills.verbs())
    return caller


@every_kind
@pytest.mark.parametrize("opened", ["before", "in_the_outage"])
def test_a_reversal_waits_for_a_worker_that_is_down(rig: Rig, kind: str, opened: str) -> None:
    tills = Tills(rig, kind)
    first, _ = tills.start(0), tills.start(1)
    payer = regular = tills.call(0)
    regular.ask("hello")
    first.kill()
    if opened == "in_the_outage":
        payer = tills.call(0)
    payer.say("payment")
    reverser = send_reversal(tills)
    tills.start(0)
    reverser.hear()
    assert tills.verbs() == ["hello", "payment", "reversal"]


def test_it_waits_for_a_frozen_worker_without_the_daemon_and_nobody_else_does(rig: Rig) -> None:
    tills = Tills(rig, "handler")
    first, _ = tills.start(0), tills.start(1)
    payer, earlier = tills.call(0), tills.call(1)
    payer.ask("hello")
    tills.daemon.kill()
    time.sleep(0.002)  # The filter counts in milliseconds, and a tie is ordered.
    first.freeze()
    payer.say("payment")
    reverser = send_reversal(tills)
    earlier.ask("earlier")
    Caller(rig.connect(HOST, PORT + 1, namespace=rig.net.router)).ask("elsewhere")
    first.thaw()
    reverser.hear()
    assert tills.verbs() == ["hello", "earlier", "elsewhere", "payment", "reversal"]


@pytest.mark.parametrize("ending", ["none", "reset", "same_port"])
def test_it_waits_for_an_acknowledged_step_through_a_second_crash(rig: Rig, ending: str) -> None:
    tills = Tills(rig, "steps")
    first, second = tills.start(0), tills.start(1)
    payer, hold = tills.call(0, 4000), tills.make_hold()
    payer.say(f"hold {hold}", "payment")
    payer.wait_acknowledged()
    if ending != "none":
        payer.reset()
    reverser = send_reversal(tills, 0, 4000) if ending == "same_port" else send_reversal(tills)
    first.kill()
    second.kill()
    tills.start(1)
    tills.start(0).wait_for("holding")
    select.select([reverser.socket], [], [], QUIET_SECONDS)
    hold.unlink()
    reverser.hear()
    assert tills.verbs() == ["hold", "payment", "reversal"]


@pytest.mark.parametrize("kind", ["handler", "streams"])
def test_it_waits_for_a_callback_whose_peer_has_reset(rig: Rig, kind: str) -> None:
    tills = Tills(rig, kind)
    first, _ = tills.start(0), tills.start(1)
    payer, hold = tills.call(0), tills.make_hold()
    payer.say(f"hold {hold}")
    first.wait_for("holding")
    payer.reset()
    reverser = send_reversal(tills)
    hold.unlink()
    reverser.hear()
    assert tills.verbs() == ["hold", "reversal"]


def test_the_order_survives_a_move_of_the_table(rig: Rig) -> None:
    tills = Tills(rig, "steps")
    tills.start(0)
    tills.start(1)
    payer, hold = tills.call(0), tills.make_hold()
    payer.say(f"hold {hold}")
    payer.wait_acknowledged()
    tills.daemon.terminate()
    rig.config_path.write_text(rig.config_path.read_text().replace("max_sessions = ",
                                                                   "max_sessions = 1"))
    rig.start_daemon()
    reverser = send_reversal(tills)
    hold.unlink()
    reverser.hear()


def test_the_order_holds_after_more_connections_than_the_table_has_room_for(rig: Rig) -> None:
    tills = Tills(rig, "steps", top="max_sessions = 32", hold_seconds=1)
    tills.start(0)
    regular = tills.call()
    regular.ask("hello")
    for _ in range(3):
        for _ in range(12):
            (visitor := tills.call()).ask("hello")
            visitor.reset()
        time.sleep(1.1)  # Their entries can be removed after the hold time.
    payer, hold = tills.call(), tills.make_hold()
    payer.say(f"hold {hold}")
    payer.wait_acknowledged()
    reverser = send_reversal(tills, 0)
    hold.unlink()
    reverser.hear()


def test_a_step_that_is_set_aside_keeps_its_place(rig: Rig) -> None:
    tills = Tills(rig, "steps")
    tills.start(0)
    tills.start(1)
    tills.call(0).say("poison")
    wait_until(lambda: rig.status()["health"]["set_aside"], "its setting aside", 120)
    send_reversal(tills)


def test_an_operators_reset_ends_the_wait_for_a_store_that_is_gone(rig: Rig) -> None:
    tills = Tills(rig, "steps")
    first, _ = tills.start(0), tills.start(1)
    payer = tills.call(0)
    payer.say(f"hold {tills.make_hold()}")
    payer.wait_acknowledged()
    first.kill()
    rig.cli("reset", "--service", "gateway")
    assert tills.call(1).ask("later")[0] == "later"


@pytest.mark.parametrize("kind", ["handler", "streams"])
def test_paused_input_keeps_its_place(rig: Rig, kind: str) -> None:
    tills = Tills(rig, kind)
    tills.start(0)
    tills.start(1)
    operator = tills.call(0)
    operator.ask("hello")
    tills.call(0).say("pause", "payment")
    tills.wait_for("pause")
    reverser = send_reversal(tills)
    operator.say("unpause")
    reverser.hear()
    assert tills.verbs()[2:] == ["unpause", "payment", "reversal"]


@every_kind
def test_half_a_message_holds_nobody_back(rig: Rig, kind: str) -> None:
    tills = Tills(rig, kind)
    tills.start(0)
    tills.start(1)
    stammerer = tills.call(0)
    stammerer.socket.sendall(b"paym")
    assert tills.call(1).ask("reversal")[0] == "reversal"


@every_kind
def test_redials_of_an_outage_are_handled_in_order_by_both_workers(rig: Rig, kind: str) -> None:
    tills = Tills(rig, kind)
    workers = [tills.start(0), tills.start(1)]
    callers = [tills.call(0), tills.call(1)]
    for caller, worker in zip(callers, workers):
        caller.ask("hello")
        worker.kill()
    for number in range(60):
        callers.append(tills.call(number % 3 % 2))
        callers[-1].say(str(number))
    tills.start(1)
    tills.start(0)
    tills.wait_for("59")
    assert tills.verbs()[2:] == [str(number) for number in range(60)]


def test_a_reused_port_gives_a_connection_no_earlier_place(rig: Rig) -> None:
    tills = Tills(rig, "handler")
    till = tills.start()
    for port in range(4000, 4020):
        (visitor := tills.call(0, port)).ask("hello")
        visitor.reset()
    tills.call().ask("hello")
    rig.wait_status(live=1)
    till.freeze()
    for number in range(40):
        tills.call(0, 4000 + number // 2 if number % 2 else 0).say(str(number))
    till.thaw()
    wait_until(lambda: len(tills.verbs()) == 61, "all the entries", 60)
    assert tills.verbs()[21:] == [str(number) for number in range(40)]


def test_nor_does_one_whose_last_session_still_owes_input(rig: Rig) -> None:
    tills = Tills(rig, "steps")
    tills.start()
    hold = tills.make_hold()
    visitors = [tills.call(0, port) for port in range(4000, 4020)]
    for visitor in visitors:
        visitor.ask("hello")
    for visitor in visitors:
        visitor.say(f"hold {hold}")
        visitor.wait_acknowledged()
        visitor.reset()
    for number in range(40):
        tills.call(0, 4000 + number // 2 if number % 2 else 0).say(str(number))
    hold.unlink()
    wait_until(lambda: len(tills.verbs()) == 80, "all the entries", 60)
    assert tills.verbs()[40:] == [str(number) for number in range(40)]


def test_connections_of_one_millisecond_keep_their_order_through_a_table_loss(rig: Rig) -> None:
    tills = Tills(rig, "steps")
    till, hold = tills.start(), tills.make_hold()
    tills.call().say(f"hold {hold}")
    till.wait_for("holding")
    for number in range(40):
        tills.call(0, 4100 - 2 * number).say(str(number))
    wait_until(lambda: rig.net.host.run("ss", "-Htnp").count(f"pid={till.pid},") == 41, "accepts")
    rig.drop_state()
    hold.unlink()
    wait_until(lambda: len(tills.verbs()) == 41, "all the entries", 60)
    assert tills.verbs()[1:] == [str(number) for number in range(40)]


def test_a_crowd_from_one_address_is_handled_in_order(rig: Rig) -> None:
    tills = Tills(rig, "handler")
    first, _ = tills.start(0), tills.start(1)
    hold = tills.make_hold()
    tills.call(0).say(f"hold {hold}")
    first.wait_for("holding")
    for number in range(100):
        tills.call(number % 2).say(str(number))
    hold.unlink()
    wait_until(lambda: len(tills.verbs()) == 101, "all the entries", 60)
    assert tills.verbs()[1:] == [str(number) for number in range(100)]


@both_kinds
def test_input_from_an_outage_shows_its_age_and_its_senders_close(rig: Rig, kind: str) -> None:
    tills = Tills(rig, kind, 'abandoned = "detect"')
    till, gone, patient = tills.start(), tills.call(), tills.call()
    for caller in gone, patient:
        sent = time.monotonic()
        _, age, closed = caller.ask("hello")
        assert int(age) <= 1000 * (time.monotonic() - sent) + 25 and closed == "0"
    till.kill()
    time.sleep(0.3)
    sent = time.monotonic()
    gone.say("abandoned")
    gone.socket.close()
    patient.say("awaited")
    time.sleep(0.5)
    tills.start()
    for verb, has_closed in ("abandoned", "1"), ("awaited", "0"):
        _, age, closed = tills.wait_for(verb)
        assert 450 <= int(age) <= 1000 * (time.monotonic() - sent) + 25 and closed == has_closed


@pytest.mark.parametrize("patience", [0, 0.5])
def test_a_service_can_drop_what_its_senders_abandoned(rig: Rig, patience: float) -> None:
    tills = Tills(rig, "steps", 'abandoned = "drop"')
    till, issuer = tills.start_with_issuer()
    stored, gone, patient, hold = tills.call(), tills.call(), tills.call(), tills.make_hold()
    for caller in stored, gone, patient, issuer:
        caller.ask("hello")
    stored.say(f"hold {hold}")
    stored.wait_acknowledged()
    till.kill()
    for caller in stored, gone, tills.call():
        caller.say("abandoned")
        time.sleep(patience)  # After a retransmission, only an ACK lets the FIN out.
        caller.socket.close()
    issuer.say("answer")
    issuer.socket.close()
    patient.say("awaited")
    tills.start()
    # An older message whose step is still out must not save the abandoned one behind it.
    wait_until(lambda: sum(rig.status()["resets"].values()) >= 2, "the first two resets")
    hold.unlink()
    for verb in "hold", "answer", "awaited":
        tills.wait_for(verb)
    tills.call().ask("later")
    assert "abandoned" not in tills.verbs()
    wait_until(lambda: sum(rig.status()["resets"].values()) >= 3, "the count of resets")
