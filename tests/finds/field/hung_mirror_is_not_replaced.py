"""BS2. The mirror's device hangs and is given up. The operator replaces the disk as operations.md
says (umount -l, mount a new one). The copy must be made again. CONTROL=1: the old disk died with
errors instead of hanging.
"""
import os

os.environ["DEEP"] = "1"
from rig import CONTROL, Broken, run, until
from story import Story


def case(lab):
    story = Story(lab)
    story.play("2 shut:b 3" if CONTROL else "2 freeze:o 13")
    if story.copies() != 2:
        raise RuntimeError("the mirror was not given up")
    known = len(story.logs())
    story.play("umount:b new:b")
    until(lambda: not story.copies(), 30)
    failed, said = story.copies(), story.logs()[known:].count("\n")
    text = (
        f"after the replacement failed_store_copies is {failed}, and the gateway has logged {said} lines; "
        + story.judge()
    )
    if failed:
        raise Broken(text)
    return text


run(case)
