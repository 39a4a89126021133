# AP2. A connection from a reused port overtook one that had opened in the same millisecond

Status: open

The fix and the test below are not yet in the product. They are in [the front and the speed work](../experiments/front-and-speed/README.md), and in [the patch for a peer's backlog](../experiments/peers-backlog/README.md).

**Found by** an independent check of the order of connections.

**How it showed.** A terminal dialled, sent a request and at once dialled again. In 25 of 17,296 requests, the second connection's request was handled first. No crash was needed.

**Cause.** Openings are timed in milliseconds, and a serial number breaks ties. A session that replaced an ended one with the same ports inherited that one's number. All twelve cases that were captured had such a port.

**Fix.** The moment at which the handshake ended now breaks ties, and the version record keeps it through a table loss. No request was overtaken in 125,000 after that.

**Test.** `HASTY=.5 overtake.py BUILD 1 handler flicker,freeze,kill,kill 4`, in [the chains](../experiments/chains/README.md).
