# BM1. A kept attribute whose key is in a static field stopped a restart

Status: fixed

**Found by** an independent test of the fixes to the libraries, by a model that had not written them.

**How it showed.** A program that was run from its source file stopped after a crash, since its attribute seemed to be gone. So did a release that renamed the class with the keys. No release had this.

**Cause.** The class that had declared the key was sought only through the thread's loader, and under its old name.

**Fix.** The loaders of the pipeline's handlers are asked too. Before an attribute is refused, `KeyHolders` follows the class files from the handlers on, and initializes each class that has a key in a static field.

**Test.** The rule `origins` and `test_a_release_may_move_the_key_of_an_attribute_to_another_class` in `tests/java/test_netty_stored.py`. The latter was seen to fail without the fix.

**Cost.** Such a start reads the program's class files once, and runs those initializers early. A moved key that only reflection or a service's interface leads to must still be declared before `bind()`.
