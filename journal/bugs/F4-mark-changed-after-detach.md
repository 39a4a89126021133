# F4. After the documented change of `mark`, a running gateway reset every new terminal

Status: fixed

An independent test of the operator's tools, by a model that had not written them, found it. It is
[D11](D11-listener-keeps-the-old-filter.md), which has the cause, the fix and the test.
