# C7. `Stream::message()` merged two messages if it was asked with two framings

Status: fixed

An independent test of streams found it, by a model that had not written them. An application tried ETX and then LF as the delimiter, and
got `pay 1\npay 2` as one message.

A stream remembered how far the last search had gone, and not what it had searched for. It now keeps the delimiter too. Steps and the
server layer have one framing for each connection, so they were not affected.

`test_one_framing_does_not_skip_what_another_has_searched` in `tests/python/test_client.py` shows it. A program that alternates between
two delimiters searches its partial input again at each call.
