"""The daemon's folders, and the parts around it, include one another in one direction only."""
import re
from pathlib import Path

SOURCE = Path(__file__).parents[2] / "src"
# Each may include itself and those before it.
ORDER = ["base", "protocol", "order", "control", "daemon/sys", "filter", "daemon/config",
         "daemon/health", "daemon/datapath", "daemon/owners", "daemon/sessions", "daemon/admin",
         "daemon", "store", "ports", "engine", "host", "api", "cli"]


def test_includes_point_one_way():
    files = [each for part in ("daemon", "cli") for each in (SOURCE / part).rglob("*.[ch]pp")]
    assert len(files) > 50
    wrong = []
    for file in files:
        allowed = ["holdfast", *ORDER[:ORDER.index(str(file.parent.relative_to(SOURCE))) + 1]]
        for header in re.findall(r'(?m)^#include "(.*)"', file.read_text()):
            if str(Path(header).parent) not in allowed:
                wrong.append(f"{file.relative_to(SOURCE)} includes {header}")
    assert wrong == []
