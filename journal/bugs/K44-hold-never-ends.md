# K44. A hold does not end while daemon and application both stay away

Status: partly fixed

**Found by** the simulation, and by reading.

**How it shows.** A silent peer is then never reset, nor is one that no entry, record or ticket names. A peer
that sends is not reset either while any local program makes calls: another service's commits kept terminals
waiting 27 s into a hold of 5 s. A daemon that restarts more often than every 20 s ends no hold.

**Cause.** The filter [can have no timer](../last-gaps.md#nobody-left-to-end-a-hold), and it kept one time of
the last call for the whole host. Each daemon grants 20 s anew.

**Fix.** The filter keeps that time for each service, so an admitted owner's calls prolong only its own
service's holds. `test_another_service_does_not_keep_a_hold_from_ending` in `tests/daemon/test_upkeep.py`
shows it.

**What is left.** A caller that no daemon has admitted counts for every service, since it may be any
service's replacement. Each daemon still grants 20 s anew. The silent peer has no cure that we know of: only
a packet or a process can run the filter, and a stopped plain server tells it nothing either.
`test_a_silent_peer_is_reset_while_daemon_and_application_stay_away` in `tests/known/test_endings.py` is
expected to fail.

Run [beside a stopped plain server](../experiments/plain-controls/test_controls.py), neither host sends anything in 5 s. The simulation has a second form, `simulation.silent_peer_after_a_reboot`, in which
nothing on the host names the peer any more.
