# The checked loads after the last fix of 0.6.0

An independent test at f57bb7fe, by a model that had not written the product. The machine was overloaded throughout, with a load of 35 to 58 on 32 cores.

No regression was shown. No acknowledged request was lost or handled twice, and no reply was wrong. The one find is CF1, a long wait that ef6499bb has too.

## The ledger's random load

The eleven seeds had 1.7 million requests. The checker counted no marked overtaking in any run of either build. "Excused" counts the unmarked overtakings that it puts down to loss on the path.
A seed gives the same set-up at both commits, but the later faults can differ, because their choice depends on timing.

| Seed | Unmarked | Excused | Other breaches | Deadlines, inputs with `may_overtake` | At ef6499bb: unmarked, excused, others |
|---|---|---|---|---|---|
| 7103 | 0 | 0 | 1 low age | 116, 0 | 0, 0, 1 low age and 1 wait |
| 88101 | 0 | 0 | 5 low ages, 3 waits | 274, 0 | 0, 1, 3 waits |
| 88102 | 0 | 6 | 3 waits | 70, 0 | 0, 3, 4 low ages and 2 waits |
| 88103 | 0 | 0 | None | 371, 0 | Not run |
| 88104 | 1 | 12 | 1 low age, 1 wait | 1,709, 0 | 2, 6, 2 waits |
| 88105 | 0 | 0 | 2 shifted ACKs | 49, 0 | 0, 0, 3 such ACKs |
| 88106 | 0 | 0 | 2 waits | 301, 0 | 16, 0, 60 late deadlines, 20 waits and 1 low age |
| 88107 | 7 | 26 | 2 low ages | 440, 0 | 4, 19, 3 low ages and 3 waits |
| 88108 | 0 | 20 | None | 196, 0 | Not run |
| 88109 | 0 | 16 | 152 late deadlines | 1,203, 79 | 0, 12, 50 late deadlines |
| 88110 | 0 | 1 | 4 waits | 522, 0 | 1, 1, 8 waits |
| 88107 with handlers | 5 | 22 | None | 137, 41 | Not run |

Only 88106 drew handlers, so 88107 was run again with them.

- **Unmarked overtakings.** In the captures, all 13 payments were behind a segment that the path had lost, and reached the host after the redial had opened. The manual orders only waiting input and what an outage or a stall has kept back. The checker's excuse misses a payment that is written just after the loss has ended. Of the 103 excused ones, 99 were lost or behind a lost segment, and four waited for ACKs that the path had lost. The known issues do not say that a lossy path alone does this.
- **Shifted ACKs.** Both were 2^30 too low, and went to half-open connections after a table loss. That is BO1.
- **Low ages.** Five of the nine were traced to an upgrade or a resize that had dropped the request, which is KB9. The other four came during a resize, and were not traced. The checker only notes low ages across a table loss, of which there were 82.
- **Waits.** The 13 waits lasted 3.0 to 4.0 s beyond a fault. Six were uploads, which fits CO11. One was a redial behind a session whose window the recovery kept shut for 2.5 s, which fits BP15. Two were at a shared address with an uploader, which fits AA3. The other four were not traced.
- **Late deadlines.** These are CF1.
- **Resets.** The checker noted 660 connections that a table loss reset before they were taken (K41).

## Fixed plans with seed 88109

None had a marked overtaking. The full plan is that of CF1.

| Plan | Late rows | Unmarked | At ef6499bb: late rows | Unmarked there |
|---|---|---|---|---|
| Full, with `"detect"` | 72 | 0 | 145 | 1 |
| Full | 77, 61, 81 | 0 | 0, 75, 145, 67 | 0, 2, 0, 3 |
| Full, with no uploader | 108 | 0 | 0 | 0 |
| A table loss and a kill: plain, with no uploader, with `"detect"` | 0, 0, 0 | 0 | Not run | |
| A kill: plain twice, and with `"detect"` | 0, 0, 0 | 0 | Not run | |

These runs of the new build also had four waits of over 3 s, and one run had seven new connections that waited with no fault on. They were not traced.
The run at ef6499bb with no uploader had 6,690 breaches of P-store-2. Its log shows that a start on the full disk had left one copy out, which the checker does not expect.

## The pairs

| Load | Result |
|---|---|
| `pairs.py` on steps, seed 8801 | It held through 24 faults, with 24,393 acknowledged messages and 26 cases of K41. |
| `pairs.py` with a handler, seed 8802 | It held through 28 faults, with 24,070 acknowledged messages, 8 cases of K41 and one RST that the path lost. |
| `order.py` on steps, seed 8801 | Twelve episodes had no overtaking, marked or unmarked. |
| `order.py` with a handler, seed 8802 | Eight episodes had none either. |

## What these checkers do not check

- **Whole sections.** They check nothing of Streams and bare Sessions (P-stream, P-order-7), TLS or Java. They check C and Python only by using Python, and the operator's tools only by using `drain`, `reload` and `drop-state`.
- **Scale and releases.** These runs did not cover P-brief-6, P-brief-7, P-limit, or upgrades from and rollbacks to earlier releases. No outage was near 20 s, or the hold time (P-brief-4 in full, P-daemon-3 to P-daemon-5).
- **Peers and hosts.** Only Linux peers are used. P-wire-4, 7, 9, 10, 13 to 15, 17, 19 and 20 are not checked, nor are P-daemon-7, 9 to 17.
- **Stores.** There is no reboot or loss of power, no damage to both copies and no refused store (P-store-1, 6 to 10, 13 to 17). No alert is checked.
- **The engine.** P-engine-8, 10 to 15, 20, 21 and 23 are not checked. Of security, only the files' modes, clear text in a keyed store and erasure at a clean stop are.
- **Durability before the ACK.** The ledger skips P-brief-2, P-store-2 and P-engine-1's timing for a keyed store, so for seeds 7103, 88103, 88105 and 88110. The pairs never check it.
- **Order.** The ledger excuses any unmarked overtaking near a link's fault without looking at the packets. It skips time-outs within 4 s of a fault of the issuer, the routes or the rules. A marked overtaking passes even if the late input lacks `overtaken()`, and nothing limits needless marks. No ledger run sets `order_limit`, and no marked overtaking came about, so the marks were hardly tested.
- **Only notes.** Low ages across a table loss, a false `peer_closed()`, and waits of peers without timestamps or under `"detect"` never fail a run. A wait that spans faults counts only by its longest calm part, and the calm between episodes is 4 s. So the limit of 6 s for rows can be broken only after the last episode.

## Leads

- The cause of CF1.
- A start on a full disk left a copy out at once at ef6499bb, where P-store-4 says 2 s. The new build's runs of that plan had no such breach.
- With `"detect"`, new connections waited over 9 s after a restart, in both builds.

## Runs that were added at 1675cdca

These were not made by that tester. They ran side by side.

- **The ledger at 60,000 terminals,** with the fresh seed 615145, failed. Of 362,498 requests none was lost or handled twice. One terminal's two payments were overtaken with no mark, and five more were excused for loss on the path. Thirty-five deadlines were over 6 s late.
  The load's own wire could not keep up and lost 383,846 packets, so those overtakings may be [CF2](../bugs/CF2-lost-segment-lets-a-reversal-pass.md). They were not traced. It marked 1,197 deadlines and 816 inputs with `may_overtake`, and 38,388 inputs with `overtaken`.
- **The audit** is in [CF3](../bugs/CF3-first-requests-wait-at-a-shared-address.md).
- **The finders' scripts for 0.5.0 and earlier, as they were first written,** held in 399 of 429 cases. Fourteen of the others are known issues: AA3, CL9, CL10, CO1, CO11, D2, K17, K33, K34, NT16, R4, RG1, RO5 and SR6. RO6 fails at 0.5.0 in the same way.
  The scripts of CL8, NT3 and TL3 have since been mended. C10, S4, KB17 and NT25 seem to expect what was changed on purpose: an early reset, a time-out that passes an upstream's step, and a rollback with no option.
  E2, E5, E9, O3, O7, D1, K16 and V20 could not stage their cases. In K16 the cause was the new refusal of an empty directory, and the others were not traced. Those of D1, E2, E5, E9, O3 and K16 were seen to hold at 0.5.0.
