# TA7. No fallback could be written for Modbus

Status: fixed

**Found by** [an independent test](../reports/back-ends-and-the-gateway.md). No release had this bug.

**How it shows.** A Modbus exception has a function code above 0x7F. A `fallback_reply` with one was refused as no whole message. An ISO 8583 bitmap has such bytes too.

**Cause.** TOML's strings are UTF-8, so the escape of such a byte gives two. A fixed reply also cannot have its request's transaction number.

**Fix.** `fallback_hex` takes any bytes, and with `modbus` the fallback gets its request's transaction number.

**Test.** `test_a_binary_fallback_has_its_requests_transaction_number`, and `tests/finds/front/binary_fallback_is_refused.py`.
