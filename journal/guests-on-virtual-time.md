# Guests on virtual time

## The problem

Three of four submissions in a row failed the gate, mostly on tests that fail by chance. The last failed in `qemu.wire_6.1`. That guest ran the wire
cases on four emulated processors, on the host's clock. If the host paused one of those for 50 ms, a segment was overtaken by more than the
harness allows, and the test said "the timestamp fell". Three such segments were 55, 59 and 62 ms late. On a busy host, loading the filter also took up
to 76 s, against a limit of 60.

## Options

Each row is one run of that guest's 91 cases at 0.4.0. "Stopped" means that the emulator was also stopped for 1 s in every 4.

| Guest's clock | Host | Failed | Wall time | CPU |
|---|---|---|---|---|
| Real, 4 processors | Lightly loaded | 0 | 476 s | 1,259 s |
| Real, 4 processors | Heavily loaded | **4** | 1,389 s | 1,773 s |
| Real, 4 processors | Heavily loaded, stopped | **3 of the first 8** | Given up | |
| `-icount shift=0,sleep=off`, 4 processors | Heavily loaded | 0 | 2,279 s | 1,713 s |
| The same, 1 processor | Heavily loaded, stopped | 0 | 2,918 s | 1,772 s |

With `-icount` the clock advances by a nanosecond for each instruction, so a pause of a running guest does not exist for it. Wider limits or retries
would have hidden real faults too, and were not tried. Such a guest uses one core however many processors it has, so each has one, and the cases
of 8 guests are now dealt out to 29.

## A wrong guess: skipping idle time

`sleep=off` had been tried only on the wire cases. With it, an idle guest's clock jumps to its next timer. A guest that waits for a file from the host is
idle too, so its clock races from timer to timer until the file comes. One `dpkg --install` took 166 s of the guest's time, and the session's hold ran out.
A slower disk on the host would make that worse in any guest.

So idle time passes as it does on the host. A pause of an idle guest can still delay a timer, as it would for the same case on the host itself. It cannot
fall between the making of a segment and its sending.

These runs shared 32 cores with builds and other tests:

| Clock | Load average | Guests | Failed | A wire guest | The systemd guest |
|---|---|---|---|---|---|
| `sleep=off` | About 30 | 9 | 1: the upgrade | 167 s | 269 s |
| `sleep=off` | About 40 | 29 | 4: the upgrade, and the race below in three | 144 to 243 s | 268 s |
| **As chosen** | 37 to 122 | 12, with those four | 0 | 233 to 360 s | 485 s |
| **As chosen** | About 50 | The 6 kernel guests | 0 | | |
| **As chosen** | Up to 190 | All 29 at once, in the gate | 0 | 638 to 915 s | 932 s |

One processor also exposed a race in `test_exit_guard.py`. The reply could leave before the request arrived, and so carried no ACK. The test then cut the
uplink with 3,000 bytes unacknowledged, and waited for input that the peer could not send. It now waits for that ACK first.

## The other chance failures

| Fault in the tests | Before | After |
|---|---|---|
| The audit asked for Multipath TCP where new namespaces have it off. | 5 of 16 cases, in every run | 0 of 17, with a warning that those terminals were left out |
| The drill called a TLS terminal lost if it first looked at its socket after the RST. | 25 sessions in each of 5 runs that paused the terminals | None, in 1 run |
| A late segment of one connection began the capture of the next on that port. | 4 of 30 runs with injected delays | 0 of 30, with the same seeds |
| A test asserted on a log line that was still on its way. | 1 case in one whole run | That case had been mended. A search of every test found ten more such places, which now wait. |

The daemon logs from a thread of its own, and waits only 10 ms for it. So even a line from before it began to serve can be missing. The assertions that remain
follow the process's exit, or a later line or reply of the same process.

A `debootstrap --variant=minbase` root with only `make` added ran `make`, and then built 0.2.0, 0.3.0 and 0.4.0. So `tools/packages.txt` is enough for those.
s2n-tls, which was still in use and is no Debian package, was copied in.

## Cost

No test of the gate runs the filter on two processors of Linux 6.1 or 6.12 any more. The same cases run in parallel on the host's kernel, and `tests/audit/run` still
boots its guests with `REAL_TIME_CPUS=2`. Each further guest costs a boot, and idle time makes a wire guest about half as slow again, although the loads above differ too.
