# AP5. A request was overtaken once, around a resize of the table

Status: open

**Found by** an independent check, in its last run. It was one request in 22,022, and earlier runs with the same faults had none.
That run was on [a branch of 0.5.0](../experiments/front-and-speed/README.md), and has not been repeated on this code.

**How it showed.** A worker was stalled while the daemon resized its table. A request reached the host 2 ms before the SYN of its terminal's later connection, and was handled 0.203 s after that connection's request.

**Cause.** It has not been traced. The delay is that of one retransmission, so the filter may have dropped the request while its table was frozen for the move. It would then know of no waiting input.

**Test.** That run was not repeated. The script of LG3 shows what is probably the same bug.
