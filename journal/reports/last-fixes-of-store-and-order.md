# The fixes to the store and the order of connections after ef6499bb

An independent test, by a model that had not written them. It read the changes up to 1026ea37. Most runs were at 56484f8a, and those of CA4 at 1026ea37. The machine was heavily loaded throughout.

## Finds

| ID | What goes wrong | A regression |
|---|---|---|
| CA1 | An absent disk that `/etc/fstab` lists above the mirror's own keeps the mirror from being made. | Yes |
| CA2 | Three kinds of start still write payments under a bare mount point. | No |
| CA3 | Another user's plain trial of a backup has the real, quiet store refused. | Yes |
| CA4 | A cut-off terminal's payment comes after its reversal without `overtaken()`. | No |

## What else was run

The runs with an asterisk followed a rebuild that was cut short, so their programs may have been a mixture of the two commits.

- **A first start without the mirror's listed disk** served with one copy. The mirror was made once the disk was mounted, with and without a restart, and outlived the directory's disk.
- **The hourly check of pieces** could not be waited for, so a copy of the library had its gap changed to 0.4 s. That is no test of the unchanged program. A quiet store, with and without a key, mended zeroed and truncated logs and pieces, and then outlived its twin.
  Two random loads with 42 faults, four of them damage while serving, lost none of 39,597 payments.
- **The ledger's load** held with seed 7701 (table losses, stalls and resizes) and with seed 7703* (seven stops of the daemon beside other faults).
  Seed 7702, with 100 terminals to an address and a delay of 20 ms, failed twice: 31 and 55 deadlines were over 6 s late, and 2 and 8 replies took over 3 s. At ef6499bb it had 46 such deadlines and no such reply (one run). None of the new build's runs had an unmarked overtaking.
- **The load on Streams*** kept its order through 14 faults, with 38,092 requests.
- **A redial that is slow to speak*** kept its mark through a kill, a restart or an absence of the daemon, a resize, a deleted file of version records and a wait of 40 s. It lost it in a table loss, as BV3 says.
- **Thirty silent dials** on a round trip of 0.2 s held a new connection for 6.0 s.

## Leads

- The fix for the slow redial costs more than its account says. One dead terminal now keeps every later connection of its address marked for as long as it was watched, where ef6499bb cleared the marks after some seconds.
  With 4,000 Streams behind that address that ask `may_overtake` for each message, throughput fell from 8,200 to 6,200 messages a second, and a new connection took 18 ms in place of 7. With 6,000 idle sessions, a handler's idle load rose from 0.7% to 4% of a core (one run each).
- The slow replies of seed 7702 were not traced.
- By reading, workers of 0.5.0 and of this release break a tie between two openings differently, so they might wait for each other during an upgrade.
- By reading, a trace of a plain start is not found in a `/dev/shm` that may not be listed, and another user's no longer counts once the version records have a new id.
- The changes from 91ec273d to 1026ea37 were read in part, and had no test of their own.

