# KB14. TLS handshakes could stall a worker

Status: fixed

A reading of 0.5.0, by a model that had not written it, foresaw this. [TL6](TL6-burst-of-hellos.md) then showed it, and has the cause, the fix and the test.
