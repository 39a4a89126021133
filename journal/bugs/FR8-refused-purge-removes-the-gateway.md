# FR8. A refused purge has already removed the gateway's program

Status: fixed

**Found by** an independent test of the packages and units under systemd at 0.5.0, by a model that had not written the product.

**How it shows.** A refused `apt-get purge holdfast` has already removed the reference gateway, so its next crash resets every session.
The gateway served on, and all 20 terminals were reset at its next crash.

**Cause.** Only the daemon's package refuses in its `prerm`, and apt removes the dependent packages first.

**Fix.** The library, the bindings and the reference gateway have one script, `packaging/keep-while-in-use.sh`. It refuses a removal while there are sessions and a process maps that package's files, or no gateway runs to show what it needs.
Refusing whenever there are sessions was simpler, but would keep an operator from removing the drill from a live host.

**Test.** `test_removal_waits_for_the_sessions_and_leaves_nothing` in `tests/qemu/test_systemd.py`. Without the script, dpkg removes both packages. The finder's script was run again once, and held: nothing was removed, and all 20 terminals outlived a crash.

**Cost.** None. If the daemon and the gateway are both stopped, nothing refuses but the daemon's own package. The RPM packages have the same script, which has not been run on RHEL.
