# K66. Other tests were loosened after they failed

Status: open

**Found by** a reading of the project's journal, documents and tests, by a model that had not written them.

The commits are 34b316c, fe0c408, 9b94a61, e6c4c18, c17c337, a523394 and 67d164a for bounds, and caa8e33, 82dbe8e and 27c6bce for workloads. Nobody has yet gone through them. This is a gap in the checks, so no test shows it.
