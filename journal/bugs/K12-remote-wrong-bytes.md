# K12. Two remote ways to a wrong byte

Status: fixed

**Found by** the project's simulation and documents.

**Part (a).** A session that is offered as new after its record was lost gets an incarnation from a clock with a cycle of 35 minutes. If its record was lost again a whole cycle later, versions repeated, and a lost save passed for current.
Such incarnations now start their count at the monotonic clock's milliseconds. A lost save is then below every later confirmed one, unless the session had been saved a thousand times a second throughout.
The test is `OfferedVersions.DoNotRepeatWhenTheIncarnationDoes`, of the rule alone, since the clock cannot be moved under a running session. It costs nothing.

**Part (b).** The input copy took a duplicate from 2^32 bytes earlier if its TSval was within 1,000 ticks. Past 2^31 bytes of input, the filter now copies no segment whose TSval is below the one that it remembers. It still passes it to the socket.
The test is `Live.OnceTheNumbersCanHaveWrappedNoOlderSegmentIsCopied`. In an outage, a reordered segment of such a session is sent again by the peer.
