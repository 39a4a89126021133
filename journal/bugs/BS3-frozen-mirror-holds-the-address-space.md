# BS3. On Linux 6.1, a frozen mirror stopped the store again after it had been given up

Status: partly fixed

**Found by** an independent test of the fix of [AA1](AA1-hung-mirror-stalls-the-store.md), by a model that had not written it.

**How it showed.** Replies flowed for 10 s after the mirror was given up, and then all terminals waited for the thaw. Linux 6.12 was not affected.

**Cause.** The mirror's writer waited for the thaw in a page fault on its mapped `lease`, and held the address space's lock. The loop's next `mmap` waited for that.

**Fix.** Ahead of each store into that page, the writer makes a write call of no bytes. That waits for a thaw with no lock held.

**What is left.** A freeze that both begins and ends its first stage between that call and the store still does it.

**Test.** `OnAnotherDisk.AFrozenMirrorIsWaitedForBeforeItsMappedLeaseIsTouched`, which fails without that call. Only [the finder's script](../../tests/finds/field/frozen_mirror_holds_the_loop.py) has a real freeze, and needs a guest and a minute.

**Cost.** Two to five system calls for each batch, if the mirror is on another disk.
