# Repeating a step whose message has a changed part

This is a cure for what remains of [BQ8](../../bugs/BQ8-copied-message-still-shares-a-part.md). It was taken, and then undone.

`imprint.patch` notes the 1,024 fields nearest to each part that a waiting message shares with its writer. If one has changed by the end of the step, the step runs again with the encoder's turn, so that nothing waits and nothing needs a copy.
With it, the issuer got the right cards for all eight kinds of part in BQ8's script.

But a service's counter or table changes too, so sound steps ran twice for every message. What an undo cannot set back then mattered without any race: five of five approved payments were reversed, and sign-ons that change their pipeline were reset
([CC2](../../bugs/CC2-a-services-counter-undoes-the-step.md)). Leaving out thread-safe fields would still do that for a service with a plain `HashMap`.
