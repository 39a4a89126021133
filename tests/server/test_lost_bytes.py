"""Bytes that both copies have lost. test_mirror.py has the cases in which one is left."""
from testbed import Bed


def damage_a_row(rig):
    bed = Bed(rig)
    client = bed.client()
    assert client.ask("keep this-one-row", "undelivered") == "1"
    assert bed.process.terminate() == 0
    for log in rig.dir.glob("store/store-0/**/log-*"):
        log.write_bytes(log.read_bytes().replace(b"this-one-row", b"that-one-row"))
    bed.start()
    return bed


def test_the_application_is_told_of_a_row_that_damage_has_taken(rig):
    bed = damage_a_row(rig)
    assert bed.client().ask("undelivered 0/damage-") == "1"
    bed.crash()
    assert bed.client().ask("undelivered 0/damage-") == "1"
