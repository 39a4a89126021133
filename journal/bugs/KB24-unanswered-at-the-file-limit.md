# KB24. The Redis example left a client unanswered at its limit on files

Status: fixed

The gate saw this once. It was later traced as [CH1](CH1-address-stalls-at-the-file-limit.md), which has the cause, the fix and the test.
