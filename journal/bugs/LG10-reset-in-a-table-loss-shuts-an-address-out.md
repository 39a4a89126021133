# LG10. A reset during a table loss shuts its address out

Status: open

**Found by** an independent test of payment switches under load and faults at 0.5.0, by a model that had not written the product.

**How it shows.** A terminal that resets while the table is being replaced and the gateway is away is shut out for a hold time.
Between 3 and 2,072 terminals waited over 8 s, and some for 56 s.

**Cause.** By reading, the record is ended only after the refill has read it. The judge believes the record and does not tell the table, whose entry goes on hiding input.

**To try.** End the entry, with no RST, whenever the judge finds an ended record beside a held entry.

**Test.** [`ledger/reset_in_table_loss_shuts_address_out.py`](../../tests/finds/ledger/reset_in_table_loss_shuts_address_out.py) shows it, and is expected to fail.
