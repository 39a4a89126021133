# A test of the last fixes in the server layer and in gateway-switch

This is an independent test, by a model that had not written the code. It read the changes to the server layer and the packaging since 82d184c, and looked above all for things that worked at that
commit and no longer did. Each find was therefore also run on a build of 82d184c. None was run on 0.3.0. The programs ran unchanged, as separate processes in network namespaces. `gateway-switch` ran
against a stand-in for `systemctl`, with its folder of links moved, and also from its package under a real systemd in a guest on Linux 6.12. Fixes for some finds arrived during the test, and were tested in turn.

## Finds

**X80. One store that was served elsewhere stopped the whole gateway.** This was a regression from the fix of V83. A store had been moved to a second gateway, or a copy of one store was being served. The real
gateway then ended at every start, and 14 or 15 of 30 terminals were no longer served. If it was restarted at once each time, none was lost, but it started 14 times in 30 s. 82d184c served all 30.
`one_taken_store_stops_all.py` passes since c1e536a.

**X81. A takeover on a copy that lacked a store stayed.** This was a regression from the same fix. It won the missing store, with an empty one, at the real gateway's next restart. The real gateway then
could not start, and 14 of 20 terminals were reset. `takeover_on_partial_copy.py` passes since c1e536a.

**X82. An interrupted gateway-switch could not be taken back in two cases.** These were regressions from the fixes of V81 and V82. If the move from `gateway.service` to a bad release was interrupted,
`--back` failed and all terminals were reset, also under the real systemd. An interrupted `--back` that was run again returned to the release that the operator wanted to leave.
`first_switch_interrupted.py` and `back_twice.py` pass since 0c2b4b0.

**X83. A takeover after a crash is slower.** This is the cost of the fix of V80, and is open. With 400 MB in four stores, the last reply came 1.06 to 1.25 s after the start, in three runs. At 82d184c it came
after 0.37 to 0.44 s. The stores are now read one after another before any worker starts. Nothing is lost (`takeover_cost.py`).

**X84. `--back` stopped the serving pair for a unit that had been removed.** This was a regression from the fix of X82. Nothing ran afterwards, and all terminals were reset, also under the real systemd.
`back_to_a_removed_unit.py` passes since 7f69bea. That last fix was run only with the stand-in.

**X85. V80 remains for a copy that lacks a store.** This is no regression, and was open when the test ended. The takeover is refused, but for 2 s it serves the store that it has, if that has been quiet since
the copy was made. The terminals that spoke in that time were reset, 8 and 9 of 20 in two runs. The supervisor's check looks only at the stores that are present. A whole copy costs none
(`takeover_on_partial_copy.py` with `HOW=talk`).

The rest of V83, which its account admits, also showed. A backup with one more worker stays at its second start, and reset 20 of 20 terminals at the real gateway's next restart (`copy_started_twice.py`).
The example units have `Restart=always`, so they would make that second start by themselves.

## What held

- **V80 and V83.** The finders' scripts pass. A deliberate restore with `--take-over` was never refused in twelve tries straight after a SIGTERM or SIGKILL. In another it kept the idle sessions, the connections
  that were waiting to be accepted and those made in the outage. It reset only the sessions that were stale.
- **U81 in handlers.** Five acknowledged messages behind an exception were each kept once in a row. That held after a pause, with an exception in the timer, with a kill before the row was durable, and with
  a peer that had reset the session in the outage. 82d184c failed the first three.
- **U81 in Netty.** Each of 1,000 acknowledged messages behind an exception was handled or kept exactly once. That held with a FIN behind them, with eight steps for each connection, and with a kill as the peer
  saw the reset. After such a kill the rows can come late. Once there were none after 6 s without other traffic, and they came within a few seconds whenever another terminal kept asking.
- **V20.** In 23 random histories of a store and its backup among three services, with plain and wildcard starts, no restore was missed and the real store was never called a copy. 82d184c missed 10 of
  those restores. In 33 histories that mixed this build, 82d184c and 0.3.0, an unmoved store was never called a copy. A moved one was, three times, with the message that the host has no mark to judge it by.
- **X43 and V26.** With two workers and 100 terminals that each wait for their answer, disks of 600 and 1,500 MiB recovered once the back end returned. Terminals that stream were not tried.
- **V81 and V82 under the real systemd.** A bad first release was taken back to `gateway.service`, a sound one replaced it, and an upgrade and `--back` followed. No terminal was lost.
- **V87.** For six combinations of owner and mode, `holdfast check` warned exactly when root without capabilities could not read the file.

V85 and V86 were left open. Their accounts were only read.

## Leads that were not followed

- The first switch knows `gateway.service` only while `systemctl is-active` says so. One that is between two automatic restarts would stay enabled beside the pair.
- A first switch to a release whose callbacks throw counts as a success (V82). By the code, `--back` then has nowhere to go, and the old unit has been disabled.
- If the first switch is interrupted and the old unit's program is then removed, `--back` still stops the pair before it learns that the unit cannot start.
- A store that cannot be read makes the check of V80 answer "not old" without looking at the later stores.
