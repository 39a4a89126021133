"""Names the findings that look like a bug that is still open. They fail a run like any other.

The short trials among the ordinary tests meet them only by chance, and so expect them to fail.
"""
from .excuses import Excuses
from .history import Story

LONG_WAIT = "main job: a long wait with everything up (K65)"
CROSSED_SYN = "promise 3: the search for a lost peer reset a new connection (K42)"
OPEN_BUGS = {LONG_WAIT, CROSSED_SYN}


def open_bug_in(story: Story, excuses: Excuses) -> str | None:
    record, reset = story.record, min(story.reset, story.record.ended)
    if record.result.startswith("E"):
        return None
    if not record.connected and story.crossed and excuses.search_at(reset):
        return CROSSED_SYN
    return None
