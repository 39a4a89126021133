# C2. A relay never sent the end of a forwarded reply

Status: fixed

An independent test of streams found it, by a model that had not written them.
Output that had waited for another stream's confirmation was announced by a socket option that does nothing while the socket has no room. The last
write had been whole, so the kernel owed no event either.

The library now first polls the socket for writing, which makes the kernel report the next room. `AStreamWithNoRoomIsWokenOnceItHasSome` in
`tests/client/forwarding_test.cpp` shows it. It costs one system call for each such wake-up.
