# BC4. A `gateway-switch` that is interrupted and run again takes a bad release "back" to itself

Status: open

**Found by** an independent test of the operator's tools and procedures, by a model that had not written them.

**How it shows.** A switch is killed during its watch, and the operator gives the same command again. The release then resets sessions, because its `--max-memory` is too low. The script ran unchanged but for its folders, on a stand-in for systemd. The command said "bad did not serve the sessions well" and "bad is running again", exited with 1, and left the bad release running, in 4 of 4 runs. Without the interrupted run, the good release comes back (2 of 2).

**Cause.** By reading. `before` is the program that is enabled now, which on the second run is the new one. `take_back` returns to that, although the link `previous` still names the good one.

**Fix.** None yet. A cure to try: note that a switch is unfinished until its watch has passed. If `before` is the same program and unfinished, go back to `previous`.

**Test.** [`tools/rerun_switch_keeps_bad_release.py`](../../tests/finds/tools/rerun_switch_keeps_bad_release.py) shows it, and is expected to fail.
