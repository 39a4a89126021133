# BX8. After a crash, a stored step has `peer_closed()` false although its terminal's FIN is at the host

Status: fixed

**Found by** an independent test of the core, by a model that had not written it.

**Kind and promise.** A wrong answer after one crash. `steps.hpp` says that `peer_closed()` tells whether the peer had sent a FIN when the step was given out. `connection.hpp` says that a FIN from an outage may need the option `abandoned`, and that is set here.
It is not FL7, since the terminal has kept nothing back.

**How it shows.** 900 payments are acknowledged while their steps wait for a database. The program is killed, the terminals hang up, and it is restarted 3 s later. It refuses a payment whose terminal has gone.
With `abandoned = "detect"` it carried out 321 to 630 of them, in 4 of 4 runs. It carried out 619 with `"serve"`. With `"drop"`, one run of ten terminals carried out all, and two larger runs none.
It is a race with the resume, so smaller runs of 100 terminals went wholly one way or the other. A random load met it after an orderly restart too.

**Control.** All 900 are refused if the steps are only rolled back meanwhile (2 runs), or if the program is a handler whose payments wait behind a pause (1 run).

**Release 0.5.0.** It does the same (208 of 900).

**Cause.** `Line::judged()` asks the filter for a FIN only if the session has stored input. The messages of steps are carried in rows, so that input is empty. Their steps are given out as soon as the session is judged, and the FIN shows only once it has been resumed.

**Script.** `stored_step_misses_the_hang_up.py`. `ABANDONED` gives the option's value.

**Fix.** The filter is also asked for a session that has carried messages.

**Test.** Only the script covers it, and it is a race. It failed in one of three runs before the fix.

**Cost.** One more call at a start for each session whose steps wait.
