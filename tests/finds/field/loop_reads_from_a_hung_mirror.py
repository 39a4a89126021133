"""BS1. The directory's copy fails once (a full disk) and is made again. Later the mirror's device
hangs, and the back end returns for a backlog that has left the page cache. The mirror must be given
up after 10 s. HOW=restart deletes the directory's stores between two starts instead of filling it.
CONTROL=1 leaves the directory's earlier fault out.
"""
import os

os.environ["DEEP"] = "1"
from rig import CONTROL, Broken, run
from story import Story


def case(lab):
    story = Story(lab)
    if CONTROL:
        story.play("12")
    elif os.environ.get("HOW") == "restart":
        story.play("8 kill 0.5")
        lab.sh(f"rm -r {lab.store}/store-*")
        story.play("start 4")
    else:
        story.play("2 fill:a 4 free:a whole 2")
    if story.copies():
        raise RuntimeError("a copy is still missing")
    story.play(("" if os.environ.get("CACHED") else "evict ") + "freeze:o up 25")
    waiting, failed = story.waiting(20), story.copies()
    text = (
        f"25 s into the hang {waiting} of 16 terminals have had no answer, and failed_store_copies is {failed}; "
        + story.judge()
    )
    if waiting:
        raise Broken(text)
    return text


run(case)
