# BZ3. A package that a gateway needs is removed if the socket is not the default, or Python is a copy

Status: fixed

**Found by** an independent test of the operator's tools, units, packages and alerts at ef6499bb, by a model that had not written them.

**Kind and promise.** Lost sessions after an operator's mistake that the packages promise to refuse. The manual says that the removal of the library, a binding or the reference gateway fails while there are sessions, "if a gateway uses it or none is running". It is a remainder of FR8.

**How it shows.** Each case showed in 2 of 2 runs, in a guest with the Debian packages and real systemd.

- The configuration has a `socket` of its own, and the gateway is stopped with 20 sessions held. `dpkg --remove holdfast-drill` succeeds, the gateway cannot start again, and all 20 are reset.
- The Redis example serves from an environment that was made with `python3 -m venv --copies --system-site-packages`, as `/opt/venv/bin/python` (`HOW=venv`). `dpkg --remove python3-holdfast` succeeds, and the next crash resets all 20.

**Control.** With the default socket, or with a linked Python, the removal is refused and all 20 are answered (one run each). 0.5.0 has no such refusal at all.

**Cause.** `packaging/keep-while-in-use.sh` runs `holdfast sessions` without the configuration's `socket`, and takes the failure for a stopped daemon. It knows a Python program only by `/bin/python3` in its memory map, which also misses any program that embeds Python.

**Script.** `removal_takes_a_needed_package.py` in `tests/finds/field`.

**Fix.** The script takes the socket from `/etc/holdfast/holdfast.toml`. It knows a Python program by any `bin/python`, or by the `libffi` that `ctypes` loads, beside the library.

**Test.** `tests/install/test_removal.py`.

**Cost.** The Python package also stays for another program that has both the library and `libffi`.
