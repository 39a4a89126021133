# KB34. Second replies are late after a long outage on a narrow link

Status: open

**Found by** a reading of the journal, the manual and the code of 0.5.0, by a model that had not written them. That reading did not reproduce it.

**How it shows.** After a 17 s outage on narrow links, second replies take 11 s where 5 s is required, and resumes over a satellite take up to 4.75 s.
The scenario `shops.toml` shows it.

**Cause.** The pacer reopens windows too slowly there.

**To try.** Bound the time for which a session is paced.

**Test.** [`left/narrow_links_delay_second_replies.py`](../../tests/finds/left/narrow_links_delay_second_replies.py) runs that scenario's first outage, and is expected to fail, but on 0.6.0 it has done so only on starved cores. There the p99 of second replies was 5.7 s, and 9.7 s in a run of the whole scenario. The control, which has no narrow link, then took 16.9 s.
With less load the script held three times of three, at 3.1, 4.0 and 2.7 s, and the control took 2.7 s. So the bug may be gone, which only a quiet machine can confirm.
In the run of the whole scenario, a terminal without options also waited 41 s after the freeze of 3 s. That was not traced, but it fits [K33](K33-backed-off-timer-stays.md).
