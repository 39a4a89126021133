"""What is lost around a splice does not wait for a time-out. A reply is sent again when the peer
shows that the path works."""
import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import pattern, wait_until
from support import carries_on, say

DEFERRAL_S = 4


def reply_into_silence(tun, stage):
    """Returns the peer, which has heard nothing, and the first probe after the reply."""
    peer, session = stage.script(tun)
    say(peer, session, 100)
    stage.crash()
    stage.rig.wait_status(held=1)
    peer.send(pattern(100, 200))
    peer.expect(window=0)
    peer.attentive = False
    reopened = stage.replace(session, input=200)
    woken = peer.expect(ack=200, window=bool)
    reopened.write(b"reply")
    peer.expect(length=5)
    peer.expect(seq=-1)
    return peer, woken


def test_a_reply_is_repeated_only_after_an_answer(tun, stage):
    peer, woken = reply_into_silence(tun, stage)
    # The first probe came no earlier than the wake-up. The margin is for late time stamps.
    assert not [each for each in peer.listen(2)
                if each.length and each.time < woken.time + DEFERRAL_S - 2]
    peer.attentive = True
    peer.expect_stream(b"reply")


def test_or_else_after_a_while_even_with_no_daemon(tun, stage):
    peer, _ = reply_into_silence(tun, stage)
    stage.daemon.kill()
    peer.listen(0)
    peer.expect(length=5, timeout=60)


def test_input_that_the_new_socket_drops_needs_no_retransmission(tun, stage):
    """A rule stands in for the few microseconds in which the socket's handshake drops data."""
    rig = stage.rig
    peer, session = stage.script(tun)
    say(peer, session, 100)
    stage.crash()
    rig.net.host.run("nft", "add table inet loss; add chain inet loss data "
                     "{ type filter hook input priority 0; }; "
                     "add rule inet loss data ip length > 150 meta l4proto tcp counter drop")
    (pause := rig.dir / "pause").touch()
    library = Path(os.environ["HOLDFAST_BUILD_DIR"], "lib/libpause-after-connect.so").resolve()
    app = rig.start_puppet(listen=None, env={"LD_PRELOAD": str(library), "PAUSE_FILE": str(pause)})
    with ThreadPoolExecutor() as pool:
        resumed = pool.submit(app.resume, session.ticket, input=100)
        try:
            app.process.wait_for("connecting")
            rig.wait_status(live=1)
            peer.send(pattern(100, 300))
            wait_until(lambda: "packets 1 " in rig.net.host.run("nft", "list table inet loss"),
                       "the loss")
        finally:
            pause.unlink()
    session = resumed.result()
    rig.net.host.run("nft", "delete table inet loss")
    assert session.read(200) == pattern(100, 300)
    session.commit(300)
    peer.expect(ack=300)
    carries_on(peer, session)
