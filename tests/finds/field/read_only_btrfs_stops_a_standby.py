"""BS5. The device under the mirror's btrfs fails writes, so btrfs turns read-only and can still be
read. The gateway serves on. A new standby, or a takeover, must then be able to start.
CONTROL=1 puts the mirror on ext4.
"""
import os

os.environ["DEEP"] = "1"
from rig import CONTROL, Broken, Untried, run
from story import Story


def case(lab):
    story = Story(lab, kind="ext4" if CONTROL else "btrfs", app="gw")
    story.play("2")
    lab.sh(f"chattr +i {lab.tmp}/o/b.img")
    story.play("3")
    lab.sh(f"cd {lab.tmp}/b; touch x || true; sync -f . || true")
    story.play("options:b")
    if story.copies() != 2:
        raise Untried("the copy has not failed")
    story.play("start 6 start 6 start 6 takeover 4")
    ended = [
        lab.log(name).splitlines()[-1]
        for name in ("g2", "g3", "g4", "g5")
        if lab.procs[name].poll() is not None
    ]
    text = (
        f"of three standbys and one takeover, {len(ended)} exited {set(ended) or ''}; "
        + story.judge()
    )
    if ended:
        raise Broken(text)
    return text


run(case)
