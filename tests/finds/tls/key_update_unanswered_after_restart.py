"""TL8. A terminal asks twice for a key update while it sends one long message. The first is
answered, and then the gateway is killed.

RFC 8446, section 4.6.3, wants the second answer ahead of the next data. With CONTROL=1 there is
no kill.
"""
from kit import CONTROL, PRELUDE, Raw, Site, ask
from rig import Unstaged, run

APP = (
    PRELUDE
    + """
steps = Steps(options())
for step in steps:
    if step.kind == StepKind.MESSAGE:
        for each in steps.connections():
            step.send(each, b"news\\n")
    step.commit()
"""
)


def case(host):
    site = Site(host)
    host.start_python(APP, site.dir)
    host.listening()
    peer, other = Raw(site), site.terminal()
    peer.send(b"the first part of a message")
    peer.key_update()
    peer.acknowledged()
    ask(other, "tell all"), peer.line()
    if peer.heard != [22, 23]:
        raise Unstaged(f"the first request got the records {peer.heard}")
    peer.key_update()
    peer.acknowledged()
    if not CONTROL:
        host.kill("app")
        host.start_python(APP, site.dir)
    peer.send(b", and its end\n")
    peer.line()
    held = peer.heard == [22, 23, 22, 23]
    return (
        held,
        f"{'held' if held else 'BROKEN'}: {peer.heard.count(22)} of 2 requests for a key update were answered before the next data",
    )


run(case)
