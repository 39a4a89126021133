# B5. One kill reset a stream whose input many threads had seen

Status: fixed

An independent test of the clients and examples found it, by a model that had not written them.
The strike for a death is added beforehand, and each thread added its own, which only that thread could take back. With a pool of twelve
threads and a long message, one kill of an idle process reset the session as `crashes_application`.

The strike now belongs to the stream. There is at most one, and any thread that goes on with the stream takes it back.
`test_one_death_is_one_strike_however_many_threads_have_seen_the_input` in `tests/python/test_blame.py` shows it.
