# BM8. One terminal that stops reading shuts its address out of a Stream program

Status: open

**Found by** an independent test of the fixes to the libraries, by a model that had not written them.

**Kind.** Loss of service behind a NAT or a balancer. It is new in "Keep the place of a Stream's paused input": the same program on 0.5.0 answers all five. It follows from that commit's rule, but is not among its stated costs.

**Promise.** A program that worked on 0.5.0 goes on working, and one peer does not stall others for good.

**How it shows.** The program takes a message only while the Stream has `room()`, and has no `set_order_limit()`, since 0.5.0 has none. One terminal asks for twenty downloads and stops reading. None of five new connections from its address was answered in 40 s (2 of 2 runs), while another address was answered at once.

**Control.** If the terminal reads, all five are answered.

**Cause.** A Stream's input now keeps its place while it waits for room, as in the server layer, and by default a new connection waits without limit. The peer alone decides how long that lasts.
In 0.5.0 a reversal overtook such input with no mark, which is worse.

**To try.** Let the wait end, with the marks, once the peer has taken no output for some time. Until then `set_order_limit()` ends it, and the manual and the steps of the upgrade say so.

**Test.** `deaf_stream_shuts_its_address_out.py` shows it.
