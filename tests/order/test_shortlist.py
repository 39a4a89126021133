"""A survey strikes an address's quiet sessions from the shortlist, and misses no input for that."""
import json
import select
import socket
import struct
import subprocess

import pytest
from harness import TERMINAL
from harness.hooks import EGRESS, Hook
from harness.rig import Rig
from test_connections import send_reversal
from tills_and_book import QUIET_SECONDS, Caller, Tills

OLDEST_LINE = 1 << 20


def struck_caller(tills: Tills, number: int = 0) -> Caller:
    """Another connection's survey has found it quiet."""
    caller = tills.call(number)
    caller.ask("hello")
    # A late ACK would list it.
    caller.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_QUICKACK, 1)
    tills.call(number).ask("hello")
    return caller


def pass_many_numbers(rig: Rig) -> None:
    """As if so many lines of the terminals' page had come and gone. REQUIRES: none is coming."""
    def bpftool(*arguments: object):
        return json.loads(subprocess.check_output(["bpftool", "-j", *map(str, arguments)]))

    page = 0
    for word in struct.unpack("4I", bytes(10) + b"\xff\xff" + bytes(map(int, TERMINAL.split(".")))):
        page = (page ^ word ^ word >> 16) * 0x9e3779b1 % 2**32
    ids = bpftool("prog", "show", "id", Hook(rig, EGRESS).ids()[0])["map_ids"]
    pages = next(each for each in ids
                 if bpftool("map", "show", "id", each)["name"] == "hf_short_pages")
    place = ["id", pages, "key", *struct.pack("I", page >> 16)]
    value = bytes(int(each, 16) for each in bpftool("map", "lookup", *place)["value"])
    struck, last, written = struct.unpack("3Q", value)
    assert last == written > 0
    bpftool("map", "update", *place, "value",
            *struct.pack("3Q", struck, last + OLDEST_LINE, written + OLDEST_LINE))


@pytest.mark.parametrize("kind", ["handler", "steps", "streams"])
def test_a_session_that_was_struck_is_listed_again_by_its_input(rig: Rig, kind: str) -> None:
    tills = Tills(rig, kind)
    first, _ = tills.start(0), tills.start(1)
    payer = struck_caller(tills)
    first.freeze()
    payer.say("payment")
    reverser = send_reversal(tills)
    first.thaw()
    reverser.hear()
    assert tills.verbs()[-2:] == ["payment", "reversal"]


def test_a_survey_finds_the_last_of_more_sessions_than_one_call_returns(rig: Rig) -> None:
    tills = Tills(rig, "handler")
    _, second = tills.start(0), tills.start(1)
    crowd = [tills.call(0) for _ in range(200)]
    for each in crowd:
        each.ask("hello")
    payer = struck_caller(tills, 1)
    second.freeze()
    stall = tills.stall_disk()
    for each in crowd:
        each.say("crowd")
    payer.say("payment")
    reverser = send_reversal(tills, 0)
    stall.unlink()
    for each in crowd:
        each.hear()
    select.select([reverser.socket], [], [], QUIET_SECONDS)
    second.thaw()
    reverser.hear()
    assert tills.verbs()[-2:] == ["payment", "reversal"]


def test_a_line_that_is_moved_for_its_age_is_still_found(rig: Rig) -> None:
    tills = Tills(rig, "steps")
    tills.start(0)
    tills.start(1)
    earlier = [tills.call(1) for _ in range(2)]
    payer, hold = tills.call(0), tills.make_hold()
    payer.say(f"hold {hold}")
    payer.wait_acknowledged()
    pass_many_numbers(rig)
    earlier[0].ask("hello")  # Its survey notes the gap behind the payer's line.
    reverser = send_reversal(tills)
    hold.unlink()
    reverser.hear()
    assert tills.verbs() == ["hello", "hold", "reversal"]
