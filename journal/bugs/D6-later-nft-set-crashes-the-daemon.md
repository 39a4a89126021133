# D6. Another program's nftables set crashed the daemon, and no new daemon started

Status: fixed

An independent test of the daemon and the host, by a model that had not written them, found it, with a
set as nft 1.1.2 and later write it, on which Debian 12's libnftables 1.0.6 has a SIGSEGV.

The library read every table in the daemon's process, even for the daemon's own commands. Each of those
scripts now ends by listing one of the daemon's tables, which confines what the library reads. The
host's ruleset is listed in a child process. If that crashes, `check` warns, and `status` has null for
its obstacles.

`test_a_set_that_the_nftables_library_cannot_read_harms_no_daemon` in `tests/hosts/test_host_changes.py`
shows it. Root's `status`, and each fresh page of metrics, now starts a process on a host that has other tables.
