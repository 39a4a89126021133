# BM1. A kept attribute whose key is in a static field stopped a restart

Status: partly fixed

**Found by** an independent test of the fixes to the libraries, by a model that had not written them.

**How it showed.** A program that was run from its source file stopped after a crash, since its attribute seemed to be gone. So did a release that renamed the class with the keys. No release had this.

**Cause.** The class that had declared the key was sought only through the thread's loader, and under its old name.

**Fix.** The loaders of the pipeline's handlers are asked too.

**What remains.** A release that renames that class must declare the key before `bind()`. It stops with the sessions held and says so, and so does the manual.

**Test.** The rule `origins` in `tests/java/test_netty_stored.py`.

**Cost.** None.
