#!/usr/bin/python3
"""An issuer writes 1,500 answers with MSG_EOR in an outage, over an unlimited link with a round trip of 0.1 s. A time-out must not pass them unmarked. CONTROL=1 writes without that flag."""
import os
import runpy

if os.environ.get("CONTROL") or os.environ.get("WAS_CONTROL"):
    os.environ.update(CONTROL="", WAS_CONTROL="1", EOR="")
for key, value in dict(EOR="1", RTT="0.1", RATE="0").items():
    os.environ.setdefault(key, value)
runpy.run_path(os.path.join(os.path.dirname(os.path.abspath(__file__)), "survey_writes.py"))
