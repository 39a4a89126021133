#!/usr/bin/python3
"""After a freeze, a row that is due after an earlier row has given an issuer up neither waits nor is marked. CONTROL=1 has no earlier row."""
import os
import runpy

os.environ.update({"HOW": "freeze", "DUE": "6.5"})
if os.environ.get("CONTROL") or os.environ.get("WAS_CONTROL"):
    os.environ.update(CONTROL="", WAS_CONTROL="1", **{"EARLY": "0"})
runpy.run_path(os.path.join(os.path.dirname(os.path.abspath(__file__)), "row_passes_an_unheard_issuer.py"))
