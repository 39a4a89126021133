# TB1. A terminal that is blocked after its first early reply is served until its splice

Status: open

**Found by** [an independent test](../reports/early-replies.md), at bf855a1a.

**How it shows.** The stock gateway has 3,000 sessions, and is killed and started again. After one terminal's first early reply, `tcp sport N drop` is added to the input chain. The terminal goes on asking, and 20 or 21 new requests
were answered over 0.2 s, in 3 runs of 3. The early phase lasts 5 s at most.

**Cause.** One witness covers the whole phase, and the input copy is made below the firewall. [The design](../early-replies.md#the-hosts-input-rules) chose that, since a rule that bans a peer for repeated SYNs would take a witness for each request amiss.

**What is left to try.** Let only the first request be answered on the witness. The peer's later segments can go up through the rules themselves, which would also end [TB2](TB2-rule-that-passes-syns.md) for them. There is no test yet.
