#!/usr/bin/python3
"""Behind a queue of over a second, answers to old probes end a backlog, and reversals overtake payments. CONTROL=1 has a link of 10 Mbit/s."""
import os
import runpy

os.environ.update({"RATE": "2mbit", "KB": "8", "COUNT": "150"})
if os.environ.get("CONTROL") or os.environ.get("WAS_CONTROL"):
    os.environ.update(CONTROL="", WAS_CONTROL="1", **{"RATE": "10mbit"})
runpy.run_path(os.path.join(os.path.dirname(os.path.abspath(__file__)), "paced_window_hides_a_payment.py"))
