# G7. A fault of one service kept the daemon from starting

Status: fixed

An independent test of permissions and limits, by a model that had not written them, found it, with a
ruined file of records that left no room for a new one, and with a deleted user.

Either error ended the start for the whole host. The daemon now starts unless every service has the
fault, names the service in `status`, and tries the file again twice a second. It closes a damaged file
before it makes the new one. A service whose user is unknown keeps the user id that it last had in this
boot, so that a name service which is late fences nobody. A reload with either fault is still refused.

`test_a_service_that_cannot_have_its_records_keeps_no_other_from_resuming` in
`tests/daemon/test_records.py` and `test_a_missing_user_keeps_no_service_from_resuming` in
`tests/daemon/test_upkeep.py` show it.
