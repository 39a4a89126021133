"""`verify` holds a release against what the service did before."""
import json
import time

from harness import wait_until
from operating import SMALL, echo, start_release


def problems(rig, since):
    verdict = json.loads(rig.cli("verify", "--since", since, "--json", check=False).stdout)
    return {each["kind"] for each in verdict["problems"]}


def serve_well(rig, peers):
    """Returns a moment before which the daemon has seen enough replies to judge by."""
    def is_judged():
        for each in peers:
            echo(each)
        return "too little traffic" not in rig.cli("verify", "--since", "3s", check=False).stdout

    wait_until(is_judged, "enough traffic")
    return f"@{time.time():.3f}"


def test_a_release_that_answers_and_then_closes_is_not_well(rig):
    rig.start_daemon(top=SMALL)
    sound = start_release(rig, "sound")
    since = serve_well(rig, [rig.connect() for _ in range(5)])
    sound.kill()
    start_release(rig, "closing")

    def is_blamed():
        with echo(rig.connect()) as peer:
            assert peer.recv(1) == b""
        return "sessions_closed" in problems(rig, since)

    wait_until(is_blamed, "the verdict")


def test_the_usual_replies_outlast_the_daemon(rig):
    daemon = rig.start_daemon(top=SMALL)
    sound = start_release(rig, "sound")
    peers = [rig.connect() for _ in range(5)]
    serve_well(rig, peers)
    daemon.terminate()
    sound.kill()
    since = f"@{time.time():.3f}"
    rig.start_daemon()
    start_release(rig, "mute")

    def is_blamed():
        for each in peers:
            each.sendall(b"pay\n")
        return "replies_stopped" in problems(rig, since)

    wait_until(is_blamed, "the verdict")
