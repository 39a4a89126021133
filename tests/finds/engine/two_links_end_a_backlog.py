#!/usr/bin/python3
"""An upstream that also writes to another socket has its backlog ended early, so a time-out overtakes its answer. CONTROL=1 has no other socket."""
import os
import runpy

os.environ.update({"OTHER": "1", "SIZE": "40", "WARM": "40,1000", "BYTES": "400000"})
if os.environ.get("CONTROL") or os.environ.get("WAS_CONTROL"):
    os.environ.update(CONTROL="", WAS_CONTROL="1", **{"OTHER": ""})
runpy.run_path(os.path.join(os.path.dirname(os.path.abspath(__file__)), "survey_writes.py"))
