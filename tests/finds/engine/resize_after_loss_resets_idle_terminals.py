"""A resize soon after a table loss has idle terminals probed, and a NAT that has forgotten them resets them.

Ten terminals behind one address have been idle for 33 s. A rule stands in for a NAT that answers their flows with RSTs until they
next speak. The table is dropped under a running gateway, and resized a second later. Another terminal of that address dials.
With CONTROL=1 there is no resize.
"""
import os
if "PROMISES_TMP" not in os.environ:  # The rig runs this script again, in its namespaces.
    os.environ.update(FAULTS="drop" if os.environ.get("CONTROL") else "drop,resize", CONTROL="")
import survey_nat  # noqa: E402, F401
