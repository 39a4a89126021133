# The upgrade from 0.2.0

[Copying fields by name](table-layout-changes.md) cannot carry 0.2.0's table: its flags became states, and
its sessions have no version records. Its library speaks other calls, too.

| Option | Verdict |
|---|---|
| Serve both libraries for one release | It would keep marks, witness and proof alive, which are what gave wrong bytes. |
| Drain first | Terminals stay connected for weeks. |
| **Stop the gateway, upgrade both, start it** | Chosen. It is an ordinary outage, and the only old code is one conversion. |

## Order

The records are made from the old table before it is moved. The other order looks more natural, since the
converted entries are easier to read. But a daemon killed in between would leave a table of the new layout,
and nothing to tell its successor that records are missing. A missing record must mean a reset, or deleting
the file would admit any store. A test kills the new daemon after each of its steps in turn.

## Refusing

A 0.2.0 gateway that ran on under the new filter could not commit. So the new daemon looks for open call
sockets in the old table before it touches anything. It needs no help from the old daemon, which may be gone.

The packages check before they are unpacked, when the new program is not there to ask. At first only the
daemon's package was to refuse. But dpkg goes on with the others, and an old daemon under a new library
loses every session at the gateway's next crash. So each package refuses. It asks the old daemon for its
owners, and if none answers, looks for processes that have the old library mapped.

## Going back

0.2.0's daemon takes over any table by name, and would read this one with the renamed fields as zero. It
cannot be changed, but it does refuse a table whose mark differs from its own, and asks for a detach. That is
the right advice, so the new label gives that one field another name.

## Removed in 0.5.0

The conversion set the window's states from 0.2.0's flags, so every change to `src/protocol` had to keep it right. It cost 194 lines, and
the gate built 0.2.0 and booted a guest for it. Release 0.3.0 has the same code, and its own table converts by the names of its fields. So a
host on 0.2.0 now upgrades twice. The daemon, `check`, `detach` and the packages refuse, and name that way.

Stores are another matter, since they outlive any table. `tests/store/sample_test.cpp` still opens one of format 1, and `tests/releases/test_too_old.py` a whole
directory that 0.2.0's gateway wrote. The way through 0.3.0 was run once with the real 0.2.0: 20 sessions outlived the three refusals, both upgrades and a table loss. The tests of
old programs now use 0.3.0's. One test went with no successor: that of 0.2.0's counter, whose rows had no versions.
