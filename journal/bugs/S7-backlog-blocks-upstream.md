# S7. A full backlog deadlocked a store whose back end confirms records over the upstream

Status: fixed

**Found by** an independent test of the store and the handler layer, by a model that had not written the code.

**How it showed.** Past `max_record_backlog` no terminal was served again, even after a restart.

**Cause.** The upstream's input waited too, so nothing was ever released.

**Fix.** An upstream's input waits only once its own callbacks have appended an eighth of the limit since the backlog was full.

**Wrong turns.** Exempting the upstream altogether would let one whose messages make records fill the disk.

**Tests.** `tests/server/test_limits_and_endings.py`: `test_an_upstream_is_heard_while_the_backlog_is_full`.

**Cost.** The backlog can pass its limit by an eighth for each upstream.
