# K62. Tests were rewritten after a run on a busy machine

Status: open

**Found by** a reading of the project's journal, documents and tests, by a model that had not written them.

The reboot test lost its bound of 3 s, the SYN cookie test commits half a message, the upgrade from 0.2.0 moved from Linux 6.1 to 6.12, and a timestamp may fall by 250 ms in place of 50. Nobody has yet restored these, or
confirmed that the old tests were wrong. This is a gap in the checks, so no test shows it.
