# Refusing a shared table of kept objects

This is a cure for what remains of [BU2](../../bugs/BU2-restart-rewrites-a-services-table.md) and [BY7](../../bugs/BY7-search-for-captures-gives-up-in-silence.md), and it lost.
An opening remembers each captured table in which it has found a kept object. A later session whose listener leads to the same table is refused.

With the patch, BY7's shared map is refused from its second connection. But so is the script's `KIND=lazy`, which makes a batch only if none was loaded. That program is correct on 0.5.0 and today,
and its opening makes the same calls as the faulty one's. BU2's table is still rewritten for the first session, which nothing yet shows to be sharing it.

The two bugs also pull in opposite directions. `restart_rewrites_a_captured_table.py` has one handler that takes its kept object from a table, with `computeIfAbsent()`. If `main()` has filled the table, a restart must leave it alone.
If the handler has, the table must get the stored object. The channel sees the same objects in both cases, so searching a shared table for every session would cure BY7 and spread BU2.
