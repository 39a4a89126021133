# KB39. Four small faults of the commands and alerts

Status: fixed

**Found by** a reading of the journal, the manual and the code of 0.5.0, by a model that had not written them. An independent test then reproduced it.

**How it shows.** A reload onto a taken metrics address succeeds with no metrics, `check` passes `interfaces` that `reload` refuses, `hold --seconds 0600` holds for 384 s, and `HoldfastSessionsLost` can miss a reboot.

**Cause.** There were four.

- The daemon logged a metrics address that it could not have, at a reload as at a start, and had by then closed the old one.
- `check` ran the refusals of a start, and a start keeps covering an interface that sessions use.
- CLI11 reads a number with a leading zero as octal, and a negative one as a large one.
- `increase()` needs two samples in its window, and the resets of a reboot are counted before the first.

**Fix.** A reload takes the new address before it changes anything, and returns to the old one if either step fails. `check` shares the reload's refusal. Whole numbers are read as decimal.
The daemon exports its uptime, and the alert also fires for any such reset in a daemon's first five minutes. A rule on series that have newly appeared was the other choice. It would fire for old resets whenever Prometheus is new.

**Test.** These failed before: `test_a_reload_onto_a_taken_metrics_address_changes_nothing`, `test_only_the_listed_interfaces_are_covered`, `test_a_number_with_a_leading_zero_is_decimal`, and the last case of `tests/daemon/alerts_test.yml`.

**Cost.** The alert still misses those resets if Prometheus does not scrape the daemon in its first five minutes.
