#!/usr/bin/python3
"""After a freeze, a marked row passes the answer of an issuer that dials in, which must then have overtaken(). CONTROL=1 makes the issuer an upstream."""
import os
import runpy

os.environ.update({"HOW": "freeze", "DUE": "1", "BOTH": "1"})
if os.environ.get("CONTROL") or os.environ.get("WAS_CONTROL"):
    os.environ.update(CONTROL="", WAS_CONTROL="1", **{"ROLE": "upstream"})
runpy.run_path(os.path.join(os.path.dirname(os.path.abspath(__file__)), "row_passes_an_unheard_issuer.py"))
