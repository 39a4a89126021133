# D7. An accepted reload cut open sessions off

Status: partly fixed

An independent test of the daemon and the host, by a model that had not written them, found two ways.

Removing `canary`, `drain` or `unprotectable = "serve"` removed the chains that translated plain
connections need. Once those chains are installed they now stay, through restarts too, until a detach or
a reboot. Installing them whenever conntrack is on was rejected, since they use a label that a host
which never chose those settings may have a use for. They are still lost if the ruleset is flushed while
no daemon runs and the file no longer asks for them.

Removing from `interfaces` the one by which sessions arrive was not refused, and a restart tested
nothing. Both directions now count. A start must not be refused, so it keeps covering such an interface
and logs that.

`test_translated_connections_outlast_the_setting_that_let_them_in` and
`test_the_interface_by_which_sessions_arrive_stays_covered` in `tests/hosts/test_host_changes.py` show
it. Conntrack stays on after `unprotectable = "serve"` has been removed.

**Test of what is left.** [`left/flush_loses_a_departed_setting.py`](../../tests/finds/left/flush_loses_a_departed_setting.py) shows the loss after a flush, and is expected to fail.
