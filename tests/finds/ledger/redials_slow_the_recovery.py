#!/usr/bin/python3
"""After a kill of 2 s, terminals that give up and dial again make the paced recovery several times slower for all, on a link with no limit.

3,800 terminals are 30 ms away, and a fifth of them give up and reverse. It is broken if any waits over 2 s after the restart. CONTROL=1 has none that give up.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.environ.get("LEDGER", "tests/finds/ledger"))
import load
MIX = "only,idle:300,chatty:60,pay:120,confirm:40" + ",giveup:80,hasty:20,giveupdial:25" * (not os.environ.get("CONTROL"))
load.main(lambda w: w.episode((0, "kill_all", 2)), only=["P-wire-6"], vary=0, nat=0, delay_us=15000, calm=7.0, slow=2.0, show=1, drain=8, mix=MIX)
