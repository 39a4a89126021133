# A zero window for a peer that has yet to repair its outage's flight

`trial.patch` applies to 6db237f4, and is not in the product. It is an attempt at what is left of [CW1](../../bugs/CW1-paced-recovery-loses-uploaders.md).

Such a peer gives up at its second time-out in a row behind an open window. So a tick shuts the window again if the hole has not moved for 0.3 s, and the next commit reopens it.

In the simulation, with Linux's clock for giving up and an outage of 14 s, the peers that gave up fell from 40 to 27 of 8,000 at 5% loss, and from 680 to 344 at 15%.
The filter cannot know of a flight's lost tail, and the path can lose the zero window too. The patch also failed 2 of the 100,000 fixed seeds, with a hang (50493) and a storm (57633), which were not traced.
