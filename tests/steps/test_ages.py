"""age() counts from a message's arrival, and an outage adds only to what was sent in it."""
import time

from harness.rig import program
from script_bed import Gate, Lines, ScriptBed, accept_lines, listen_upstream, wait_acknowledged


def ms_since(moment):
    return 1000 * (time.monotonic() - moment)


def test_an_upstreams_first_message_long_after_an_outage_is_new(rig):
    listener = listen_upstream(rig)
    bed = ScriptBed(rig)
    issuer = accept_lines(listener)
    assert issuer.hear() == "hello 0"
    client = bed.client()
    bed.crash()
    assert client.ask("send up resumed") == "1" and issuer.hear() == "resumed"
    time.sleep(1.5)
    sent = time.monotonic()
    assert int(issuer.ask("age")) <= ms_since(sent) + 800


def test_a_message_of_a_connection_from_an_outage_is_as_old_as_the_outage(rig):
    bed = ScriptBed(rig)
    bed.client()
    bed.process.kill()
    late = Lines(rig.connect())
    late.say("age")
    time.sleep(1)
    bed.start()
    assert late.hear() == "hello -1" and int(late.hear()) >= 1000


def test_a_message_that_waits_to_be_framed_grows_older_even_across_a_crash(rig):
    bed = ScriptBed(rig)
    client, first, second = bed.client(), Gate(bed, "one"), Gate(bed, "two")
    client.say(f"{first}", *["id"] * 400, f"age;{second}", *["id"] * 400, "age")
    wait_acknowledged(client)
    time.sleep(1)
    first.open()
    assert [client.hear() for _ in range(401)][-1] == client.id
    second.wait_reached()
    bed.crash()
    second.open()
    ages = [client.hear() for _ in range(402)]
    assert int(ages[0].split(";")[0]) >= 1000 and int(ages[-1]) >= 1000


def test_a_reboot_keeps_a_messages_age_and_starts_its_deliveries_again(rig):
    boot = rig.dir / "boot_id"
    boot.write_text("another boot")
    wrapper = ["unshare", "--mount", "--time", "--monotonic", "86400", "--fork", "sh", "-c",
               f'mount --bind {boot} /proc/sys/kernel/random/boot_id && exec "$@"', "-"]
    script = program("steps-script-cpp")
    bed = ScriptBed(rig, spawn=lambda *rest: rig.spawn(*wrapper, script, *rest))
    client, gate, sent = bed.client(), Gate(bed), time.monotonic()
    client.say(f"{gate};age;about")
    gate.wait_reached()
    wait_acknowledged(client)
    bed.process.kill()
    wrapper.clear()
    gate.open()
    time.sleep(1)
    bed.start()
    _, age, about = client.hear().split(";")
    assert 1000 <= int(age) <= ms_since(sent) + 800
    assert about.split()[1] == "1"
