# Switching every hook to new tables at once

## The problem
A resize or a new layout copies the table and puts new programs on the hooks. The kernel swaps one
hook at a time, and there are at least six. The first version froze the old table for good and then
swapped them in turn. That had two faults:

- A daemon killed or frozen among the swaps stalled all protected traffic until the next one started.
- While ingress was new and egress old, a handshake could complete in a table that egress did not see.
  If the listener had died, the kernel's RST got out. The independent check met this once, and guessed
  the cause.

`tests/daemon/test_moves.py` stops the daemon after each change to a hook and each batch that it copies.
On the old code traffic never came back after a kill, and the RST came at each of three steps in a row,
so the guess was right.

## Options
Only the last was built.

| Option | Why not, or why |
|---|---|
| Let the freeze lapse, and check the clock before each swap | The daemon can stop between the check and the swap. And once one hook is swapped, a thaw leaves two tables running. |
| A fixed stub on each hook that tail-calls the present program | The kernel empties a program array when its last descriptor closes, so it would die with the daemon. |
| Reach the tables through a map of maps | Switches sizes in one write, but not layouts, which need other programs. The write is not conditional either. |
| **Both generations on the hooks, and one shared word that says whose turn it is** | Chosen. |

## How it works
The word holds a generation and, while that one is frozen, a deadline. The daemon maps it into memory.

| Step | Word | If the daemon stops here |
|---|---|---|
| Attach the new programs behind the old | old | They do nothing. The next daemon removes them. |
| Freeze, and renew with each batch | old, deadline | The first packet or call after the deadline clears it. |
| Pass the turn | new | The move has happened. |
| Detach the old programs | new | They do nothing. The next daemon removes them. |

Renewing, passing and clearing are all compare-and-swap, and the filter clears before it changes any
entry. So the daemon needs no clock to be right: if its own value is still in the word, its copy is
current, however long it slept. `drop-state` passes the turn in the same way.

The old programs must run first. With the new ones in front, a packet could pass them while they wait,
and then pass the old ones just after the turn had gone. Debian 12's libbpf can attach only at either
end of a hook, and the far end is behind other people's programs, so this is the one raw `bpf` call.

The pause no longer includes the hook changes. Each packet of a service's port pays one more array read.
