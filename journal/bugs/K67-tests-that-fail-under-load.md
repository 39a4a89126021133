# K67. Some tests fail beside other load

Status: open

**Found by** a reading of the project's journal, documents and tests, by a model that had not written them.

At 0.3.0, on a loaded machine, `daemon.test_containers`, `daemon.test_failing_kernel`, `daemon.test_upgrade` and `hosts.test_made_segments` failed, as had the soak and two heavy tests before. They have not been traced. All four passed in one
later run at a load of about 50.

One failure was traced: the rival in the style of TCPR dropped a segment that the core wanted both passed and answered, and so hung after a short outage. That is fixed.

More tests failed in full runs of 0.4.0.

`test_sessions_that_a_live_gateway_takes_back_count_as_resumed` waited in vain for the summary of a recovery. After an operator dropped the table, a recovery began only when a sweep saw a held session, and the gateway could take them all back first. Letting the drop begin the recovery was not enough: with eight drops in a row and a gateway that was not frozen, six runs of six missed a summary. Reading showed two more ways. A sweep that had waited for the owners' lock during the drop went on with the old table, found nothing held or resumed there, and ended the recovery in silence. And a sweep that came too early to end a recovery was followed by no other until the table changed. The recovery now begins before any owner can rejoin, a sweep of a replaced table does not count, and sweeps go on while a recovery is open. We did not find out which way was the commoner. `test_each_drop_of_the_table_gets_one_summary` in `tests/daemon/test_records.py` shows it.

In `test_the_self_test_notices_a_firewall_that_would_stop_a_splice`, the daemon did not answer a request for its status within 20 s. The first guess was the kernel's lock on network set-up, and the test was made to ask again. Then two NAT tests failed in the same way. All three had run with AddressSanitizer on a host with other nftables tables, which is when a status forks (D6), and 20 s is the child's alarm. GCC 12's AddressSanitizer does not lock its allocator around `fork()`, so the child can inherit a lock that another thread holds; glibc's allocator is safe. No stack was captured. At first that build read the ruleset without a fork, and skipped D6's test. But any library's lock can be inherited in that way. The daemon now starts its own program afresh with `posix_spawn()`, through `/proc/self/exe`, which is still there after an upgrade has replaced the file. Every build does the same and runs D6's test, and the retry is gone. Such a status costs the start of one process.

In `test_a_worker_that_crashes`, the drill saw no crash. The test's command had half a second to search `/proc` for a worker before the run ended, which is the likely cause. The run now lasts five seconds.

`test_what_was_sent_to_an_upstream_that_refuses_our_certificate_is_listed` waited for a record with a `recv()` of its own, although the handshake's last `recv()` may have taken it already. It now looks in what has been read too.

`test_a_queued_connection_that_has_ended_its_input_outlives_the_table` sent its FIN after a slow request for the status. By then its data had been retransmitted and had met a zero window, which held the FIN back. It now sends both together.

`test_a_successor_answers_a_repeated_syn_as_its_predecessor_did` failed once on an emulated processor. Its data arrived while the successor was taking the connection, and was answered with a zero window and never acknowledged. The window then opened, but a scripted peer does not retransmit. The test now sends the data again after the accept.

Two runs of the soak at a load of about 45 both failed. One was [N12](N12-soak-freezes-a-server.md). In the other, the rig took 9.9 s over a reboot that usually takes 2 to 5 s under that load, and 39 terminals with keep-alives gave up. The drill excused them, since nothing ran
on the host, but the test allows no loss. That is unchanged, so the soak must not run beside tests that set up networks. A third run, after the fix of N12, passed.

`test_the_daemons_absence_does_not_use_up_the_hold_time` timed out once, which is [N70](N70-reset-missed-once.md).

`test_flushed_firewall_rules_come_back` failed once in a guest, because of a real bug, [N14](N14-damage-taken-for-the-original.md).

`test_the_old_release_takes_the_sessions_back_from_one_that_throws` read the unfit worker's log as soon as the standby had answered. That worker gives up its store first and logs its reason afterwards, and the line was there when the test was torn down. The test now waits for the line. So do eight others that read a log just after an event on the wire.

`AnEchoIsExactThroughCrashesAtEveryStep` failed once under ThreadSanitizer, because a resume gave `finished`. A crash can come after both FINs, and that verdict is then the true one. The test now
allows it once the input has ended. It still requires that verdict in the end, and every byte of the echo.

`test_an_old_store_pushes_nothing` failed once at a load of 70, when 158 of 1,000 sessions went on with no wrong byte. It failed again in one of eight runs that shared two cores. A session that had pushed just before the copy had only 0.1 s
to make its next push durable before the kill. If it did not, it was the same in the copy, and rightly went on. The checksums of the pushes show that those sessions had had nothing since. The test now pushes every 4 s and leaves 2.5 s, with the same assertions. Six runs that shared one core passed.
