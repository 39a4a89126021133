# A13. A SYN from an abandoned splice shifts the input, and a payment is booked twice

Status: fixed

**Found by** an independent test of the core under load, by a model that had not written it.

**How it showed.** The host shaped its inbound traffic through an ifb device, and a worker was killed while that queue held 35 ms or more. The back end got one payment as two sound records, in 4 of 4 runs.
Other sessions hung with their sockets in SYN-RECEIVED.

**Cause.** A resume gives a socket 20 ms, and then tries with a new one. The SYN that the filter had made for the first was still in the queue, and reached the second. If the input copy had grown in
between, that socket started below the place where the library thought it did. The filter saw this in the SYN-ACK and dropped it, but stayed `connecting`, and took the socket's next segment for the end of the
handshake. The library handed over the copy, and a retransmission then gave the socket the same bytes.

**Fix.** Only the SYN-ACK says where a socket's input starts, and one function now reads it, whether or not the filter has seen the socket's SYN. A start inside the copy is taken, so an attempt can succeed on an earlier
attempt's SYN. Any other start ends the attempt. So does any other segment from a socket whose SYN-ACK has not been seen.

**The option that lost.** The finder suggested accepting any segment whose ACK is not below the expected start. But a socket that began too low reaches that number by taking the repeated bytes, which is the fault itself.

An outbound session is not affected: its SYN-ACK acknowledges one socket's SYN, and another refuses it.

**Tests.** `Splice.ASocketThatTookAnEarlierSocketsSynStartsWhereItsSynAckSays` and `Splice.NothingButItsSynAckEndsASimultaneousOpen`. `Splice.ASynAckFromOutsideTheCopyIsRefused` now expects the attempt to end, where it
stayed armed. The finder's script booked nothing twice in 24 kills. The simulation does not yet delay the segments that are made for a socket.

**Cost.** If the socket starts below the end of the copy, the rest waits for the peer's retransmission.
