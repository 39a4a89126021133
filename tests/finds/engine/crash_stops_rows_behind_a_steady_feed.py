#!/usr/bin/python3
"""An upstream writes 200 bytes every 20 ms over a round trip of 0.1 s. After a crash of 3 s, rows must not be over 5 s late. CONTROL=1 has no crash."""
import os
import runpy

for key, value in dict(FAULT="kill", GAP="0.02", RTT="0.1", OUT="3").items():
    os.environ.setdefault(key, value)
runpy.run_path(os.path.join(os.path.dirname(os.path.abspath(__file__)), "survey_feed.py"))
