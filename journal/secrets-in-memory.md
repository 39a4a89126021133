# Keeping secrets out of dumps and swap

A store's key opens every session's TLS secrets and all its card data. A core dump of a process with a key and no TLS had that key, and so could the swap space of any process
([K17](bugs/K17-card-data-stays-readable.md)). A test found a session's traffic secret in a mapping that was not locked.

| Option | Why not, or why |
|---|---|
| Locked pages for the secrets alone | The store's key is a value in the application's own options, and libcrypto keeps key schedules and the private key on its heap. Clear text would still be swapped. 60,000 sessions' states also exceed the 8 MiB that an ordinary user may lock. |
| Secrets encrypted in memory under one locked key | It fits the limit, and has the same gaps. |
| `mlockall` always | Under a finite limit, allocations fail once the process reaches it. That would trade a leak for a crash. |
| Refuse to start without the right to lock | Every program that runs as an ordinary user would stop, on hosts with no swap too. |
| **`mlockall` if no limit applies, and `MemorySwapMax=0` in the units** | It covers root, `CAP_IPC_LOCK`, `LimitMEMLOCK=infinity` and the shipped units. |

Any process that takes a key now also stops being dumpable, as one with TLS did. Zeroing `coredump_filter` would have left the registers, which hold round keys.

The lock uses `MCL_ONFAULT`, so a JVM's reserved heap costs nothing until it is used. It is taken when a key is first used, and not when certificates are read, since a program may read those as root and then
change its user. A fork drops it, so each worker takes it again.

It has three costs. `madvise(MADV_DONTNEED)` fails on locked memory, so an allocator returns less to the host. The pages of a mapped file stay until it is unmapped. A process that loses
its right to lock after it has locked can allocate nothing more, so the library [lifts the limit first](bugs/KB20-locked-memory-after-dropping-root.md) if it may.

An ordinary user's process outside the shipped units is still not covered. `test_a_sessions_secrets_and_the_store_key_cannot_be_swapped` and
`test_any_key_stops_dumps_and_a_limit_on_locked_memory_costs_no_allocation` in `tests/tls/test_python.py` both fail with 0.4.0. They read the mappings' flags, and use no swap device.
