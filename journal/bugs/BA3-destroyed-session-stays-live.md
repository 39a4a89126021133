# BA3. A Session that is destroyed after both FINs is never held: it can be neither resumed nor reset

Status: open

**Found by** an independent test of the core, by a model that had not written it.

**How it showed.** There is no fault. A bare Session ends its output, and the terminal answers with a last message and its FIN. The application destroys the Session without committing that message, as after a failed transaction, and keeps running.

For the 20 s that the script watches, every `resume()` of 20 sessions failed with `session_owned`, `holdfast sessions` showed them as live, and no message was acknowledged. Without a resume (`RESUME=0`), none was reset, although the hold time was 5 s. Both failed in 3 of 3 runs.

If the terminal's FIN comes after the Session is destroyed, all 20 resume and are acknowledged, or with `RESUME=0` are reset.

**Cause.** This comes from reading the code. `Session::Impl::let_go` (`src/client/session.cpp`) tells the filter only through the RST of `disconnect()`. A socket that has had both FINs is closed, and sends none. `local::decide` (`src/protocol/from_socket.hpp`) would also ignore a RST then, by `!is_socket_finished(s)`.
The entry stays live while its owner lives, `may_arm` refuses it, and the filter answers each retry with a zero window, so the terminal does not give up either.
By reading, a destroyed Stream does the same. So does a socket in LAST-ACK or one that has timed out, until its peer sends again.

**Cure to try.** Have the destructor tell the filter by a call, and let an owner arm its own session if that has no socket.

**Test.** [`core/dropped_session_is_never_held.py`](../../tests/finds/core/dropped_session_is_never_held.py) shows it, and is expected to fail.
