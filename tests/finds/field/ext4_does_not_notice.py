"""BS4. The device under the directory's ext4 dies while the logs have their full length, so ext4
commits no journal and stays writable. Eight seconds later the gateway is frozen, and its standby must
take over. CONTROL=1 lets ext4 notice, by syncing a new file there.
"""
from rig import CONTROL, Broken, Untried, run
from story import Story


def case(lab):
    story = Story(lab, app="gw")
    story.play("start 12")
    lab.sh(f"sync -f {lab.store}")
    story.play("die:a")
    if CONTROL:
        lab.sh(f"touch {lab.store}/x || true; sync -f {lab.store} || true")
    story.play("8")
    changes, options = (
        story.logs().count("start again from"),
        lab.sh(f"findmnt -no OPTIONS {lab.store}").strip(),
    )
    if story.copies() != 2:
        raise Untried(f"the gateway has not noticed: {options}")
    # The one that serves, which is the standby if the roles have changed.
    if "resumed" in lab.log("g2"):
        story.alive.reverse()
    story.play("pause 10")
    text = f"the mount was {options}, after {changes} changes of roles; "
    try:
        return text + story.judge()
    except Broken as why:
        raise Broken(text + str(why))


run(case)
