#!/usr/bin/python3
"""After a resize, an upstream that writes 200 bytes every 20 ms stops every deadline for up to 30 s. CONTROL=1 has no resize."""
import os
import runpy

os.environ.update({"FAULT": "resize", "GAP": "0.02", "RTT": "0.1", "MORE": "25", **os.environ})
runpy.run_path(os.path.join(os.path.dirname(os.path.abspath(__file__)), "survey_feed.py"))
