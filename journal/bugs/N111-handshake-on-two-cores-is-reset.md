# N111. A new connection is reset if its final ACK and first data reach two cores at once

Status: open

**Found by** [the runs of forty hosts](../forty-hosts.md), three times with 0.6.0 and six times with 1b133be9.

**How it shows.** A terminal sends the ACK that ends its handshake, and its first request within 13 ms. It gets a RST whose SEQ is its own ACK field. In seven of the nine cases the gateway's reply to that request followed the RST, so the socket had been established and knew of no reset.
The terminal has seen a reset, and the application has handled its request.

**Cause.** This is from reading, and was not reproduced. `ingress()` looks the session up once, and finds none. Meanwhile another core takes the other segment, makes the entry, erases the opening and has the kernel establish the socket.
The first core then finds no opening, and goes on with its stale answer to `hf_without_entry_in()`. That finds a protected socket, takes it for one whose entry was lost, and refuses the segment.

It needs one flow's segments on two cores, and the first core to pause for as long as the second takes. A network card that hashes flows to queues does not do that, but a flow that moves between queues can. The rig's lanes let that happen between two machines, and its virtual cores were often paused.

**To try.** Look the entry up again before that refusal, and drop the segment if there is one. The entry is made before the socket is established, so that closes the race. That has not been built.

**Test.** None yet.
