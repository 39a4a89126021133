"""Late answers to earlier probes end the backlog of an issuer with BBR and an MSS of 536, and time-outs overtake the rest.

The example switch has 2,000 payments open, with a time-out of 5 s. It is killed, the issuer answers all within a second, and the
switch is back after 6 s. The issuer's link carries 600 kbit/s. With CONTROL=1 the switch is not killed.
"""
import os
os.environ.update(CC="bbr", MSS="536")
import survey_backlog  # noqa: E402, F401
