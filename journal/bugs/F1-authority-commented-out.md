# F1. An authority that was commented out of its file was still trusted

Status: fixed

An independent test of the operator's procedures found it, by a model that had not written them. s2n-tls skips whatever is not PEM, so `# `
before each line changed nothing. It also stopped without a word at a certificate that was cut short.

libcrypto now reads both files, and s2n-tls gets only the certificates that it found. A damaged one stops the start.
`tests/tls/test_trust.py` shows both.
