# TB1. A terminal that is blocked after its first early reply is served until its splice

Status: fixed

**Found by** [an independent test](../reports/early-replies.md), at bf855a1a.

**How it shows.** The stock gateway has 3,000 sessions, and is killed and started again. After one terminal's first early reply, `tcp sport N drop` is added to the input chain. The terminal goes on asking, and 20 or 21 new requests
were answered over 0.2 s, in 3 runs of 3. The early phase lasts 5 s at most.

**Cause.** One witness covered the whole phase, and the input copy is made below the firewall.

**Fix.** Each segment that adds to an early session's copy becomes [a witness](../early-replies.md#the-hosts-input-rules) and goes on through the rules. A peek gives new input only once the latest has passed.

**Tests.** `test_a_terminal_that_is_blocked_after_an_early_reply_gets_no_other`, and the simulation's planted bugs `later_input_not_vouched` and `old_witness_stands`.

**Cost.** Such a segment now goes as far as the socket filter. After a long outage each is [a SYN](TC8-witness-gets-a-terminal-banned.md), so a rule that bans a peer for its rate of SYNs bites sooner.
