# Chains of faults against admission, the mirror and the order of input

These are the programs of [an independent test](../../reports/admission-mirror-and-order.md). Nothing builds them. Compile `ledger.cpp` and `teller.cpp` into `bin/` of
each build, with `-DOLD` for 0.4.0, and run the scripts as root with `PYTHONPATH=tests/harness`.

```sh
g++ -std=c++20 -Iinclude journal/experiments/chains/ledger.cpp -o build/bin/ledger -Lbuild/lib -lholdfast
MOVES=20 unshare --mount python3 journal/experiments/chains/chains.py "$PWD/build" "$old" 1 all
python3 journal/experiments/chains/overtake.py "$PWD/build" 1 steps kill,stall_drop
```

`overtake.py` lists every difference from the truth, including the limits on `age()` and `peer_closed()` that the manual states.
