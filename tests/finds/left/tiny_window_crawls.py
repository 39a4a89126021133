"""K46. A peer whose window is 40 bytes reads at once, and downloads 500 windows after a crash and a
table loss.

That must take under 20 s, where one probe timer for each window would take 100. With CONTROL=1 the
window is 100 bytes.
"""
from case import CONTROL, comes_true, run
from harness import LEGACY, ScriptedPeer, Stage, pattern

ROOM = 100 if CONTROL else 40


class NarrowPeer(ScriptedPeer):
    def segment(self, *arguments, **fields):
        self.room_until = self.rcv_nxt + ROOM
        return super().segment(*arguments, **fields)


def case(rig):
    stage, peer = Stage(rig), NarrowPeer(rig.link(rig.net.router), offer=LEGACY)
    peer.room_until = ROOM
    talk = stage.accept(peer.connect(), peer.trace)
    talk.app_writes(ROOM)
    peer.expect_stream(pattern(0, ROOM))
    stage.suffer("crash-then-table-lost")
    talk.app_writes(500 * ROOM)
    whole = comes_true(lambda: len(peer.stream) == 501 * ROOM, 20)
    return whole, f"the peer has {len(peer.stream)} of {501 * ROOM} bytes"


run(case)
