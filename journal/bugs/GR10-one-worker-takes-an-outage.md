# GR10. The first worker to listen got every connection from an outage

Status: fixed

**Found by** a trial of public reports of faults in the field, by a model that had not written the code.

**How it showed.** 4,000 terminals dialled during an outage. One worker of four got them all, and kept them for as long as they stayed connected (3 runs).

**Cause.** `Orphans::offer` dealt everything among the workers that listened at that moment, and the first comes a few milliseconds before the next.

**Fix.** The daemon remembers how many workers listened before. Until as many listen again, each is offered only its share, and no fewer than 128, so a few connections wait for nobody.
Waiting for all the workers before any offer [had been tried](../full-workers.md#what-lost-and-what-went-wrong), and delayed every recovery.

**Test.** `tests/daemon/muster_test.cpp`.

**Cost.** A service that comes back with fewer workers has the missing ones' shares wait for 0.5 s, once. A daemon that started during the outage knows no number, and deals as before.
