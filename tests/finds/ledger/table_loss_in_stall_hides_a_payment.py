"""A reversal waits for the payments that are still in its terminal, also across a table loss.

One copy's disk stalls for 5 s under a program on steps, and the table is lost 1.85 s into that.
Terminals that are 80 ms away send pipelined payments, give up, dial again and reverse. CONTROL=1
keeps the table.
"""
import os
import load

FAULTS = [(0, "copy_stall", 5)] + [(1.85, "drop", 0)] * (not os.environ.get("CONTROL"))

load.main(
    lambda w: [w.episode(*FAULTS) for _ in range(2)],
    only=["UNMARKED"],
    seed=310308,
    show=1,
    mix="giveuppipe:40",
)
