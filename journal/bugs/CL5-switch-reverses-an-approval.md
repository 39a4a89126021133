# CL5. The example switch debited a repeated payment twice, and then reversed it

Status: fixed

**Found by** an independent test of the clients, by a model that had not written them.

**How it showed.** A terminal lost its link just before the approval, dialled again and repeated its payment. It was approved, while the issuer heard
two debits and a reversal.

**Cause.** No row marked a payment once its approval had been sent, and the old connection's closed step reversed by the payment's id alone.

**Fix.** A row names the connection that was last sent the approval. A repeat is answered from that row and takes it over. A closed step reverses only
if the row still names its connection.

**Test.** `test_a_repeat_of_a_payment_whose_approval_was_lost_is_neither_debited_nor_reversed` in `tests/steps/test_switch.py`, seen to fail without
the fix.

**Cost.** Each approved payment has a row for a day. An approval is not reversed if its connection ends later than that, or if the earlier form of the
example sent it.
