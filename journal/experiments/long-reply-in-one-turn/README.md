# A long first reply in one turn

`trial.patch` applies to 6db237f4, and is not in the product. It is an attempt at [RG1](../../bugs/RG1-paced-reply-crawls.md).

Once a queued session has sent more than one segment, the filter refuses none of its first 64 KiB, and charges the meter for them.
In one run each, RG1's script had 2 late replies, the last after 2.3 s, where four runs without the patch had 11 to 23, the last after 2.5 to 2.6 s. R4's script held.

It was left out because the script still fails, and because of a cost that was not measured. The daemon pays for one packet of each turn, so a batch of long replies
would leave as a burst several times the size that it meant, and their retransmissions would be unpaced. Run `wan.toml` and the short queues with it before taking it.
