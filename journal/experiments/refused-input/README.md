# Leaving input behind a close unacknowledged

The patch was a cure of [BN6](../../bugs/BN6-ordinary-closes-shut-an-address-out.md), and has its test. Once undelivered rows take 8 MiB, it commits no more input of a session that a handler has closed, and resets it after its reply.

It lost, because commits are not the only way to an acknowledgment. The input is saved, so a splice or a rebuilt table acknowledges it. The patch notices the first and not the second, and then keeps no row.
