# An independent test of the last fixes to the clients and tools

A model that wrote none of them read the changes from ef6499bb to ba1df36d in Netty, Streams and TLS, and commit 49987c48. It had about twenty minutes, and ran short programs on the real daemon at both commits. It ran no load with faults.

## Finds

All four are regressions: the same script passes at ef6499bb.

| Name | What goes wrong | Runs | At 0.5.0 |
|---|---|---|---|
| CC1 | A repeated `gateway-switch` stops a sound gateway, and can leave none. | 2 of 2 | Passes. |
| CC2 | In Netty, a change to a service that a message refers to undoes the step. Approved payments are reversed, and sign-ons are reset. | 2 of 2 for each | Passes. |
| CC3 | In Netty, a restart swaps a registered record or lambda, which then shows zeros and is never removed. | 3 of 3 | Has the zeros only. |
| CC4 | In Netty, an object that is no longer kept must still be serializable. | 3 of 3 | Passes. |

## What held

Each of these was run once at each commit, unless it says otherwise.

- Netty's `bind(port)` served IPv4 terminals through a kill: by itself, with `alsoListen("[::]:7000")`, with `IP_TOS`, and with a service's `address`. Their addresses looked as before.
- An upgrade that renamed the class of a captured object that was no longer kept, or changed its `serialVersionUID`, lost no session. Nor did the rollback.
- Steps that were repeated for a changed part wrote once, with numbers that had no gap. They came from `channelActive`, `channelInactive`, a close listener, a timer, an idle event, `exceptionCaught`, a pool, `submit()` and `await()`. A timer or a `loop.begin()` that such a step had started ran twice (CC2). This was run twice.
- `verify` was called about 2,100 times during ten hand-overs, and never said that an owner had not rejoined. It reported held sessions in 28 calls, and in 27 at ef6499bb, as it was called during those hand-overs. It passed after a restart of the daemon.
- With the gateway down and one new dial waiting, `gateway-switch` took back a release that resumed nothing. At ef6499bb it passed that release.
- A Stream whose peer read nothing for 31 s, and had sent nothing more, neither delayed nor marked a new connection.
- Of four earlier scripts for TLS, `revoked_authority_in_chain_is_served.py` and `standby_serves_the_revoked.py` hold at both commits, and `first_revocation_stops_all.py` now holds. `unreadable_authorities_refuse_all.py` still fails, which is the known remainder of BE5.

## Read and not run

The changes to a Stream's blame, Python's framing, the notices to systemd, the alert and the packages were only read. No guest with real systemd was used, and no new case was written for TLS.

## Leads

- `gateway-switch` excuses every held session if one is live. A bad release that resumes nothing but serves newcomers, followed by another with the same mistake, may therefore pass.
- With no live session, `--back` is itself taken back if over a tenth of the held sessions cannot be resumed by the earlier release.
- Each waiting message that refers to a service costs up to 2,048 reads of fields through JNI. That was not measured.
- What an IPv6 terminal gets from `bind(port)` under a service with an IPv4 `address` was not tried.
- A captured object that is no longer kept may be serialized while another thread changes it (CC4).
