# Ending a backlog with the daemon's timer

`trial.patch` applies to 0.5.0. It was the first trial of [learning from the peer that its backlog has arrived](../../peers-backlog.md). It showed that the idea works,
but one of two runs with resizes still reversed 5 of 10,717 payments, and it probed every peer whose ACK had been late.
