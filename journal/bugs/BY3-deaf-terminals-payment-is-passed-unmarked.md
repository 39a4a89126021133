# BY3. A payment that a deaf terminal's TCP still has is overtaken, and lacks `overtaken()`

Status: fixed

**Found by** an independent test of the clients and connectors, by a model that had not written them.

**Kind and promise.** One of two marks is missing. The changelog says of a terminal that has read nothing for 30 s: "New connections go ahead, and both sides are marked". The header speaks only of input that had come, which can be read to exclude this.

**How it shows.** A terminal asks for a download, reads nothing, and sends 200 kB of reports and then a payment. Two seconds later it dials again and reverses. The reversal goes ahead with `may_overtake()`. When the terminal reads again, its payment is given without `overtaken()` (2 of 2 runs, and two more of a survey). A program that looks for an earlier reversal only under that mark would book the payment.

**Control.** Without the reports the payment reaches the host in time, and both are marked (one run).

**Release 0.5.0.** It was not run, since it has neither the wait's end nor the marks.

**Cause.** The reversal waits for the peer's backlog, and passes it once the peer is deaf. `StreamOrder::is_overtaken()` compares the input's arrival on this host with the reversal's opening, and the backlog arrives later.

**Script.** `deaf_terminals_payment_is_passed_unmarked.py`.

**Fix.** `overtaken()` also asks the filter since when the input may have been in the peer's buffer.

**Test.** The last check of [BY2](BY2-deaf-terminal-still-shuts-its-address-out.md)'s test failed with that bug's fix alone. The script now holds.

**Cost.** Once any connection of the service has gone ahead, each call of `overtaken()` on newer input takes a system call.
