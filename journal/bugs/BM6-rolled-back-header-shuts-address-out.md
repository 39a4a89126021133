# BM6. Half a message shuts an address out if a Stream's parser rolls its header back

Status: open

**Found by** an independent test of the fixes to the libraries, by a model that had not written them.

**Kind.** A stall. It is minor, and 0.5.0 does the same.

**Promise.** integrating.md: "Input holds nobody back ... if it is incomplete".

**How it shows.** A parser consumes a length, finds the body incomplete, and calls `roll_back()`. One terminal stops in the middle of a message. None of five new connections from its address was answered in 35 s, while another address was answered at once.

**Control.** If the parser only looks, all five are answered.

**Cause.** `Unconsumed` takes whatever was once consumed for a whole message, since a failed transaction is rolled back in just the same way.

**Why it is open.** Counting only input that had reached a snapshot would cure it. But a payment whose transaction failed before its snapshot would then be overtaken, and that wrong answer is worse than this wait.
`set_order_limit()` ends the wait, and the manual now says to consume nothing of a message until it is whole.

No rule can do better. A loop that consumes a payment with no reply, looks at the rest and rolls back when its transaction fails makes the same calls, on input of the same lengths, as this parser. Only `message()` tells the two apart.

**Test.** `rolled_back_header_shuts_address_out.py` shows it.
