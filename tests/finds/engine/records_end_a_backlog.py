"""An issuer that keeps its writes apart (MSG_EOR) has its backlog ended by its first two answers.

The example switch has 2,000 payments open, with a time-out of 5 s. It is killed, the issuer answers all within a second, and the
switch is back after 6 s. The issuer's link carries 600 kbit/s. With CONTROL=1 it writes without that flag.
"""
import os
if "PROMISES_TMP" not in os.environ:  # The rig runs this script again, in its namespaces.
    os.environ.update(CC="cubic", EOR="" if os.environ.get("CONTROL") else "1", CONTROL="")
import survey_backlog  # noqa: E402, F401
