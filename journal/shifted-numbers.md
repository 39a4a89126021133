# Shifted numbers

## The problem
A socket's RCV.NXT is ahead of the commit point, so each of its segments would break promise 1 if the filter did not rewrite
it. Three guards kept a segment from going round the filter, and each was state of the host that root can remove. With the
daemon down and the ruleset flushed, a new uplink let 40 of 40 early ACKs out
([D4](bugs/D4-acks-escape-by-a-new-uplink.md)). The manual had to list that as an exception to the promise.

## Options
| Option | Result |
|---|---|
| An nftables table that the gateway owns | It goes with a killed gateway, whose FIN then acknowledges all that was read. |
| IPsec policies that block the mark, with exceptions by device | They stopped all IPv6. |
| A program on the gateway's control group | Built earlier. It misses TIME-WAIT, and any group that the daemon cannot reach. |
| Shifting only our own SEQ | Not built. As far as we know, lwIP and BSD would still take the ACK. |
| Shifting the SYN in the last nftables chain, where its socket is known | Not built. Conntrack would see both numberings, and a flush would end the protection. |
| **Shifting the peer's numbers in the filter** | Chosen. With daemon and rules gone, 0.4.0 acknowledged uncommitted input in 4 of 4 tests, and a prototype in none. |

The socket sees the peer's numbers minus 2^30. The largest window is 2^30 - 2^14 bytes, so its ACK always lies before the peer's
SND.UNA, and far from the half of the circle that counts as the future. No state of the host is involved.

## What the prototype left open
The prototype was 37 lines in the filter, and shifted every protected socket. The conversion now lies at the edges of
`src/protocol`, so that the simulation and the fuzzer run it. The simulation checks every segment of a socket as if it had escaped.

**Sockets from before the upgrade** are not shifted, so each entry has a flag. It must outlive the table, also under an old
library. Such a library keeps the filter's description of its socket and hands it back unread, so the flag took the unused upper
half of the window scale there. Reading RCV.NXT from the kernel at the adoption was the first idea, but a call arrives on the
loopback device, from where a lookup does not find a socket that is bound to another.

**A socket that nobody had claimed when the table was lost** has no such description. If it kept its SYN, the filter's stamp in the
urgent pointer tells. With a SYN cookie, an outbound connection or an old library, nothing on the host does. The first design
guessed from the configuration, and reset the session if the peer refuted that. An existing test, which ends `drain` before
the loss, showed two faults: a sound session was reset, and the wrong guess had put an ACK 2^30 too high on the wire. Now the
entry starts from the socket's own number, whose error is harmless, and the peer's first segment settles it. The ticket may have
been made by then, so a spare bit of its table id says that the number is in doubt.

**The host may give a shifted SYN to something else,** since the filter sees it before NAT and the firewall do. That needs only a
gateway on a wildcard address, and a container that is published on the same port. Translating such a connection for good would make
it depend on the table. So the filter resets the sender of a foreign SYN-ACK, and gives the host the SYN again, unshifted. If the
SYN-ACK leaves by an interface without the filter, the peer's RST has the same effect, and the peer repeats its SYN. A RST or an ICMP
error that refuses a shifted SYN gets the peer's number back.

**Going back.** An older daemon would copy the table without the flag, and its sockets would then get no input. It cannot be taught
a new check, so it has to fail one that it has. Hiding the mark from it, as is done for 0.2.0, would bar it for good, and its message
advises a detach. Instead the table's label shows it a `seq_shift` of eight bytes, whose upper half is set while a socket is shifted.
It refuses a value that does not fit before it changes anything, and starts once the gateway has stopped. The message is obscure,
so the manual quotes it. If that daemon finds no table at all, the new library sees that the adoption lacks a flag, and resumes
the session on a new socket.

## What a tester found
A model that had not written the change removed the egress hook under load. Early ACKs fell from 687 to none, among 24,000 escaped
segments. It also found three faults, which are fixed:

- Conntrack meets a peer on the same host before the filter does, and so saw both numberings. A rule that drops invalid
  packets ahead of accepting loopback then hung that peer. The daemon's rules now make those segments untracked.
  They must spare a SYN. After a table loss the filter's SYN for a new socket arrives by loopback, and while that was untracked, every
  session hung behind a firewall that lets out only replies.
- An old daemon could take a refilled table before its sockets were adopted. Such an entry now keeps it out too, if it has a socket.
- A half-open socket's ACK was corrected by a guess of its numbering, which could put it 2^30 too high. It now leaves as it is.

The repeats of a new test found an older race. A plain connection's entry was a held one for a moment of its adoption, and the filter
then answered its peer, who reset it once in a few hundred tries. It is now unprotected from the start, and 800 tries passed.

## Cost
Every incoming segment's header is now rewritten, as those of a resumed session already were. That was not timed.

## What remains
- An escaped RST still resets a Linux peer, and a lax peer may take escaped output, so all three guards stay.
- A socket from before the upgrade has only those guards until its session is resumed.
- If the table is lost during a handshake, and the daemon's release or `drain` has also changed since its SYN, the handshake does not
  finish. The peer is reset when the half-open socket expires. `holdfast detach` resets the handshakes that are under way.
- In one of about 25 rollbacks under load, the old daemon refused although the gateway had been killed. The new daemon had been stopped at the same
  moment. The likely cause is an entry whose socket had closed without a RST, which only a sweep notices. The manual says what to do.
- An old library's sessions hang if it ran under this daemon, every hook was then removed, and an old daemon was started. A restart of
  the gateway resumes them.
