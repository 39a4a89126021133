# K60. The test that bounded a paced recovery's drops was deleted

Status: open

**Found by** a reading of the project's journal, documents and tests, by a model that had not written them.

`test_first_replies_are_not_lost_behind_the_backlog` failed with 784 retransmissions, and its bounds then moved to a model that does not run the filter. No test on the real kernel bounds what a paced recovery drops.
It has yet to be brought back. This is a gap in the checks, so no test shows it.
