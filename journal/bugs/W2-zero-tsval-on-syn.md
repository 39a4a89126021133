# W2. A peer whose SYN has TSval 0 hangs with no fault

Status: fixed

**Found by** an independent test of the protocol on the wire, by a model that had not written it.

**How it showed.** A link wrote zero into the TSval of each SYN, as some stacks do. Every terminal whose clock was past 2^31 hung in an upload, and was lost in a restart.

**Cause.** The filter took the zero for the peer's clock. Every later segment then looked like an old duplicate for 35 minutes, while the socket accepted it.

**Fix.** A TSval of zero is not remembered, as in Linux.

**Test.** `Live.ATsvalOfZeroSaysNothingOfThePeersClock`. `Live.AMicrosecondClockMayWrapWhileThePeerIsIdle` started its clock at zero, and now starts it at one.

**Cost.** None.
