# An independent test of early replies, shelves, the PROXY protocol and Netty's values

A model that had written none of the code tested e519cf87, on four cores of a busy machine.

| What ran | Result |
|---|---|
| Terminals that hang up after an early reply | [TC1](../bugs/TC1-delivered-early-reply-is-listed.md) |
| Netty's migration of what 0.6.0 has stored | [TC2](../bugs/TC2-empty-array-is-not-migrated.md) and [TC3](../bugs/TC3-records-components-are-not-converted.md) |
