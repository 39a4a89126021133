"""The link loses packets while terminals pay, give up, dial again and reverse. No reversal may pass
its payment without a mark. CONTROL=1 leaves the faults out.
"""
import load

load.main(only=["UNMARKED"], seed=88107)
