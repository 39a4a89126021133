# BQ7. A database outage of seconds turns an ended Stream's acknowledged payment into doubtful input

Status: open

**Found by** an independent test of the clients and connectors, by a model that had not written them.

**Kind.** A payment that is left to a person, and lost data for a program that does not keep `undelivered()`. It is a remainder of U82, and 0.5.0 does the same. The journal's account of ended Streams has the rule, but the manual, the header and the README do not.

**Promise.** The changelog: "A Stream's row gives its waiting messages however long its program was away, short of a reboot." integrating.md: a bad message "costs only its own session", and is given 15 minutes because an outage looks the same.

**How it shows.** A payment is in its Stream's row and acknowledged, and its terminal resets. Postings fail, and the program is restarted at each failure. After twelve deaths, which took under 8 s, `message()` no longer gave the payment, and it was in `undelivered()` as input that may have been handled. It never was. With `KIND=neighbour` the database is sound, and another terminal's bad message causes the deaths, with the same result. Each form failed in 2 of 2 runs.

**Control.** After four or ten deaths, or one kill, the payment is posted.

**Cause.** `VersionRecord::Impl::take_ended` adds a strike at every load, whether or not that Stream's input is looked at, and gives up at twelve. The new rule of time covers only sessions that are alive.

**To try.** Give an ended row the same conviction as a live one, or state the limit in the manual.

**Test.** `outage_doubts_an_ended_streams_payment.py` shows it, also with `KIND=neighbour`.
