# K58. Two Holdfast TLS ends answered each other's key updates for ever

Status: fixed

The journal of TLS admitted it. s2n-tls does not say whether a KeyUpdate asks for one in return, so each was answered, answers included.

s2n-tls does act on the difference. After a KeyUpdate, the module now has the receiving state encrypt one byte into a buffer that is wiped
and dropped, and sees whether a KeyUpdate went before it. That state never sends, so no nonce reaches the wire.

`AnswerOnlyAKeyUpdateThatAsksForIt` in `tests/tls/channel_test.cpp` shows it.
