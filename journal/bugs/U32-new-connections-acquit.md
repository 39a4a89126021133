# U32. New connections made a release whose `channelActive` throws seem sound

Status: fixed

**Found by** an independent test of the Netty channel, by a model that had not written it.

**How it showed.** With a health check that connected ten times a second, all ten stored sessions were reset. 0.3.0 held them for a rollback.

**Cause.** Closing the channel of a failed opened step counted as a pipeline that had been built again.

**Fix.** Only a stored session's finished pipeline counts.

**Tests.** `tests/java/test_netty_life.py`: `test_new_connections_do_not_speak_for_a_release_whose_channel_active_throws`, seen to fail without the fix.

**Cost.** None.
