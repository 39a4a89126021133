# EN4. A handler's payment reaches a new upstream link ahead of its sign-on

Status: fixed

**Found by** an independent test of the engine, by a model that had not written it.

**How it shows.** Posted tasks sent advices to `upstream()` while the issuer kept dropping its link. On about half of 40 new links, an advice came before the sign-on of `on_open`.

**Cause.** Only the steps' `upstream()` waited for the link's first event.

**Fix.** A handler's does too, except within that link's own `on_open`.

**Test.** `test_nothing_is_sent_to_a_new_upstream_ahead_of_its_on_open` in `tests/server/test_turns.py`.
