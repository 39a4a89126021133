# Connections that nobody has claimed yet

## The problem
The library restores a lost table from the sessions that it knows. A connection in the accept queue or
the handshake is not one of them, so it was lost although its owner lived. A gateway that is frozen for
a moment has hundreds. And if the listener died in a handshake whose final ACK was lost, a peer that
waits to be spoken to waited for ever. All 24 cases of `tests/daemon/test_unclaimed.py` failed at first.

## Options for a lost table
Only the last was built.

| Option | Why not, or why |
|---|---|
| Carry on unprotected | The kernel would acknowledge uncommitted bytes, for a peer that the operator chose to protect. |
| The daemon finds them with `sock_diag` | It does not report sequence numbers, and the daemon may be dead. |
| The filter makes the entry at the peer's next segment | It cannot read the agreed options, nor tell a claimed socket from an unclaimed one. |
| **The claim makes the entry** | The library has the options, from `TCP_INFO`. The filter has the numbers, from the socket. |

Such a socket has sent nothing, so our initial number is `snd_una - 1`, and the peer's is
`rcv_nxt - bytes_received - 1`. None of its ACKs got out, so the commit point is zero. A claim that finds
no entry returns those two numbers, and the library then uses the `adopt` call that it already had. No
call changed its layout. The filter answers only for one hold time after the table was made: later, a
socket with no entry may be one whose session was reset and forgotten.

The ticket's MSS is the socket's present one, which can be lower than the peer's.
## Was it protected when it opened?
At first the present configuration alone decided. A connection that opened under `drain`, or while
Holdfast was detached, was then adopted as protected although the kernel had acknowledged its input. A
crash would have left it waiting for bytes that never come.

Only the socket outlives the table, so the answer has to be in it. The filter now writes a constant into
the unused ACK field of a SYN that it protects, and the listener keeps each SYN (`TCP_SAVE_SYN`). A stray
without the constant stays unprotected. A socket that has no SYN to show, because it is outbound or came
from a cookie, is protected if it has no input yet, and reset otherwise. Having the daemon remember when
`drain` ended was not built: a detach deletes all that the daemon knows.

## A SYN that the filter never saw
A young table let any SYN-ACK out, so that a handshake from the last table could finish. The firewall was
to stop every SYN that had missed the filter, but it cannot read a listener's mark behind a TIME-WAIT
socket. The independent check got such a SYN through twice, and each time the connection opened
unprotected: on a new interface, and, once a rule had closed that, with the ingress hook detached. Only the last option was built.

| Option | Why not, or why |
|---|---|
| Drop every unstamped SYN that finds no ordinary socket | After a rollback, an ordinary listener could not be redialled for a minute. |
| Stamp those too, with the spare bit | It marks traffic that we promise to leave alone, and misses a SYN that NAT redirects to the port. |
| Let the claim protect it after all | Its options were never restricted, and the kernel may have acknowledged input. |
| **Clear the SYN flag** | The SYN-ACK was let out only to draw a lost final ACK, and a keep-alive probe does that too. A peer that is still connecting ignores it and repeats its SYN, which the filter sees. |

The rule for new interfaces stays, since it also keeps the listener from agreeing to options unseen.
Taking that rule for the whole fix was the wrong guess: it asked whether the interface was covered, and not
whether this SYN had been seen.

With no listener, such a SYN finds no socket, and the kernel refused it: 127 times in one trial. The egress
hook now swallows that refusal wherever the ingress hook would have dropped the SYN. The other choice was
to list it as a gap, since no session is harmed, but a terminal that is refused may give up.

## What we got wrong
- **A claim that fails can just close its socket.** That is right while there is an entry, which then goes
  to another owner. Between the loss and the owner's rejoining there is none. Those sockets now wait in
  the library, and come out of `process_events()`.
- **`accept()` may return nothing when a whole batch had to wait.** The server layer takes an empty list to
  mean an empty queue, and its listener is edge-triggered: 64 of 150 terminals were served, and the rest
  hung. A batch of connections that had all been reset could have done the same before. `accept()` now
  goes on until it has a session or the queue is empty.

## The lost final ACK
The filter still has the SYN-ACK. A connected peer answers a repeat of it with the ACK that was lost, and
from there the connection is an ordinary orphan. The filter has no timers, so the daemon asks for the
repeats, on the kernel's schedule, after it loses an owner and when it starts. Repeating for every
half-open connection at all times would need no trigger, but would multiply the answers to a SYN flood,
which SYN cookies exist to avoid.

## What is left
- A handshake with a SYN cookie, across a lost table. The kernel keeps nothing, and the helper that checks
  a cookie is only for programs that declare a GPL licence.
- A SYN that missed the filter is saved without the constant, though its repeat was protected. If the table
  is lost again before the claim, that session is unprotected.
- The table and the owner both lost before the claim. The socket was the only record.
- A listener that goes with no owner being lost, such as a fenced process that is killed later. Its
  handshakes get no repeats, and are found when their peers speak.

## After `detach`
A gateway that outlived the filter closed every new connection, since no claim could succeed. Now a
call that no filter answers, while no daemon is connected, means that Holdfast has been removed, and the
session is unprotected. With a daemon connected the socket waits, because that daemon will put the filter back.
