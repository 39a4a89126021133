# What one host cannot know

Admission judges a store by what the host holds: its disks, their files' attributes, and its memory since the boot. If two histories leave all of that the same, every program gives both the same verdict.
Each case below is such a pair, in which one store is current and the other is old. Only a witness on another machine tells them apart, which is what the back end's high-water mark is.

| Bug | The store is current | The store is old | The verdict for both |
|---|---|---|---|
| [K2](bugs/K2-restore-undetected.md) | The power fails at noon, and the host boots at one. | Every disk is snapshotted at noon. The host serves on, is rolled back, and boots at one. | It is admitted, since a power failure must need no operator. What may be a repeat is marked. |
| [V20](bugs/V20-plain-start-hides-a-restore.md) | A stopped store is copied, and the original is deleted. | It is copied, the original serves with `plain` in another container that reaches no daemon, and is then deleted. | It is admitted, since it reaches exact marks. Such a server shares nothing with the host but its store. A mirror elsewhere survives the deletion, and then shows the difference. |
| [V8](bugs/V8-lost-records-unreported.md) | Under 0.4.0, a directory has one store, and a second directory of the service has another. | Under 0.4.0, one directory gains a second store, and a backup from before that is restored while the first store is quiet. | It is admitted. That release drew ids at random and recorded no directory's members, so a mark with no store may be another directory's. Once 0.5.0 has served a directory, every older backup of it is refused. |
| [X21](bugs/X21-moved-store-called-a-copy.md) | A stopped store is copied, and the power fails. | It is copied, the original serves on for a moment that the daemon has not saved, the power fails, and the original is lost. | It is refused with nothing changed. If it is accepted, its waiting messages are kept as rows and not run. Nothing is lost or repeated. |

The last pair could be told apart if every batch waited for a sync of the marks on the daemon's disk too. The daemon's absence would then stop all traffic, which the design rules out. After an orderly shutdown the daemon could vouch
for its marks. That would spare the operator one acceptance, and is not built.
