# K44. A hold does not end while daemon and application both stay away

Status: open

**Found by** the simulation, and by reading.

**How it shows.** A silent peer is then never reset, nor is one that no entry, record or ticket names. A peer
that sends is not reset either while any local program makes calls: another service's commits kept terminals
waiting 27 s into a hold of 5 s. A daemon that restarts more often than every 20 s ends no hold.

**Cause.** The filter [can have no timer](../last-gaps.md#nobody-left-to-end-a-hold), and it keeps one time of
the last call for the whole host. Each daemon grants 20 s anew.

**To try.** Keep that time for each service, count only its user's calls, and grant the 20 s once in a hold.
The silent peer has no cure that we know of. A stopped plain server tells it nothing either.

**Test.** `test_a_silent_peer_is_reset_while_daemon_and_application_stay_away` and
`test_another_service_does_not_keep_a_hold_from_ending` in `tests/known/test_endings.py`, which are expected
to fail.
