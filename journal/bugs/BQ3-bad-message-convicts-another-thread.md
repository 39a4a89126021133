# BQ3. One bad message got a sound Stream of another thread convicted with it

Status: fixed

**Found by** an independent test of the clients and connectors, by a model that had not written them.

**How it showed.** A malformed amount ended the process at each start while another thread was in the handler of a sound payment. Both sessions were reset in the end.

**Cause.** Both earned every strike, were convicted in the same second, and had the same times for their tries from then on.

**Fix.** It is that of [BQ2](BQ2-convicted-streams-are-tried-together.md), and so is the test. The sound Stream can still be convicted, but passes its first try.

**Cost.** None beyond that.
