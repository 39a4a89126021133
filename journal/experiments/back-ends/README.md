# Checks of the back ends

The scripts need root and a full build, and run under `/usr/bin/python3`. [The decision](../../back-ends.md) has their results.

| Script | What it does |
|---|---|
| `cpu.py RATE haproxy http tcp` | Measures each proxy's CPU time for a payment, by thread. |
| `storm.py KIND PARTS SECONDS [tls]` | Kills and upgrades fronts and a Python server at random while terminals come and go, and compares both sides' records. |
| `test_packages.py` | Runs the installed front under its unit, with Debian's Redis, nginx and socat. After `make package`: `PACKAGES=$PWD/build/packages tests/qemu/boot build/tests/qemu/linux-6.1 build journal/experiments/back-ends/test_packages.py` |
