# B9. The PostgreSQL example acknowledged a request and never forwarded it

Status: fixed

An independent test of the clients and examples found it, by a model that had not written them.
A request was passed over because its terminal had no `room()`. If that turn's confirmation then wrote everything, no event followed.

The relay now remembers such terminals, and looks at them again as soon as they have room. `tests/examples/relay_test.cpp` shows it.
