# Three unfinished fixes to TLS

`fixes.patch` has cures, with tests, for three finds in the fixes of TL1, TL5 and TL15.

| Bug | Cure | Checked |
|---|---|---|
| BE1 | The search for binary data passes over `friendlyName:` lines. | Its test of logic passes, and the finder's script holds. |
| BE3 | Three answers, or a FIN after data, show that an upstream has taken our certificate. | The same, for steps and handlers, after 3 idle seconds. |
| BE4, in part | A stale row's `unsent()` is empty. A row that nothing can judge still gives its text. | Its kernel test failed before, and passed `.ci/repeat`. |

Two runs of `test_endings.py`, `test_upstreams.py` and `test_files.py` were cut off by a time limit on a busy machine. The second had passed 50 of 53 cases, with
no failure. Run those files whole before applying it, since a hang is not ruled out. The tests of logic were not seen failing first.
