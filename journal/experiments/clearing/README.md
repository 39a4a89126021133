# A payment switch through faults and bad releases

These are the programs of [an independent test of the engine](../../reports/the-engine.md). Nothing builds them. Compile `clearing.cpp` into `bin/` of
this build and of 0.4.0's, and run the scripts as root with `PYTHONPATH=tests/harness`.

```sh
g++ -std=c++20 -rdynamic -Iinclude journal/experiments/clearing/clearing.cpp -o build/bin/clearing -Lbuild/lib -lholdfast
python3 journal/experiments/clearing/clearing.py "$PWD/build" "$old" steps 1 upgrade,kills,damage,bad:c:0.05:10:standby
```

Each fault is a method of `Operator`, with its arguments after colons. An odd seed encrypts the store. `TERMINALS` sets their number, and `KEEP` names a folder for the logs.
A bad release crashes on a request with the mark `c`, hangs on `h` and throws on `x`. With `u`, `d` or `r` it crashes on that payment's answer, due row or record.

The checker does not know which sessions are set aside, so it also lists the time-outs that follow when the issuer's link is.
