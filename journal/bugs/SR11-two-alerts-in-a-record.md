# SR11. Two TLS 1.2 alerts in one record reset the session

Status: fixed

**Found by** a check of the code's assumptions against the RFCs and OpenSSL's manual, by a model that had not written the code.

**How it showed.** A request that was followed by `user_canceled` and `close_notify` in one record got no answer.

**Cause.** TLS 1.3's rule of one alert for each record was applied to both versions.

**Fix.** In TLS 1.2 each alert of a record is taken in turn. None may follow `close_notify`.

**Test.** `MayHaveSeveralAlertsOnlyInTls12` in `tests/tls/records_test.cpp` failed before.

**Cost.** None.
