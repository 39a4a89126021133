# Why no nonce protects two plaintexts

Two records under one key and nonce give away the XOR of their plaintexts, and let their reader forge others. An ordinary TLS library avoids that
with a counter in memory. Holdfast's counter is saved, loaded, copied and rolled back, so it needs an argument.

**The claim.** Of all records that are ever made under one key and nonce, at most one can be read by anyone who lacks the store's key, or the Stream's.
Whoever has that key has the session's secrets anyway.

The claim is about what can be read, and not about what is computed. A process that seals a record and dies before its batch is durable has used a nonce,
and its successor cannot know that. Only a second sync for each reply could prevent it.

## The argument

1. **The nonce is a one-to-one function of the sequence number.** `RecordCipher::run_aead` alone makes nonces. It XORs the number into the IV. For
   AES-GCM in TLS 1.2 the number is the explicit part. CBC has no nonce, and draws a random IV for each record, so nothing in it depends on the saved state.
2. **A `State` gives each number once.** `begin_record` increments it before anything is encrypted, and refuses to wrap. Only `update_secret` lowers it,
   and that replaces the key. The key cannot lag behind: the same call forgets the derived keys, `update_key` drops the cipher's context, and derived keys are never saved.
3. **One state for each key ever seals.** The two directions have different keys. The receiving state is only passed to `decrypt`, which has no output for records.
   A requested KeyUpdate is only counted there, and the sending state answers it. A failure sends no alert.
4. **libssl has sent nothing under that key.** In TLS 1.3 its flights use the handshake's secrets. It makes no tickets, which `Config` sets after
   `openssl.cnf` has been applied. Its output is dropped if the handshake fails, and it is freed once that succeeds. In TLS 1.2 its Finished is dropped, and ours takes the number 0.
5. **The output and the sending state move together.** `Channel::seal` encrypts from a copy of the last state, and then keeps both the records and the new state. If it throws, it keeps neither.
   `roll_back` removes states together with their records. So in memory, the records of the output always have consecutive numbers that end just before the state's.
   Hence two different records under one nonce would belong to two different histories of the TCP stream.
6. **They are saved together, before anything is sent.** The state and the output are in one entry of a batch, or in one snapshot, under one version. `StreamCore` writes to the socket only
   what a confirmed version has. `roll_back` never goes behind that version.
7. **Only one history reaches the wire.** That is promise 2. A successor resumes only if it has the version that the version record names, or one that continues it. It then repeats the saved records byte for byte.
   An old copy, a fork, a fenced predecessor and a host that has rebooted all send at most a RST. The version authenticates a Stream's state, so an older state cannot be put in a newer row.
   A handshake that was interrupted is reset, and never continued.
8. **The other histories are never readable.** A record that was undone, or whose batch or snapshot never became durable, has been only in the process's memory, which is not dumped,
   and in a batch or snapshot. Those are encrypted under a salt and counter that each process draws at random, and that depend on nothing saved.
9. **0.4.0 numbers its records in the same way,** so a session may pass between the releases. `StoredSessions.GoOnInBothDirections` finds the next record equal to 0.4.0's, byte for byte.

The claim fails where promise 2 does. If the host's memory is rolled back, as when a virtual machine is restored, the process and the version record go back together, and no software on that host can tell.

## What writing it down found

**Step 4 was false in the first prototype.** OpenSSL 3.0 gives its Finished a random explicit nonce, and our numbers then run from 1. They meet with a chance of one in 2^64 for each record.
`tests/tls/wire.py` noticed, and the prototype eased that assertion. Saving the random nonce and counting on from it would have needed a field that 0.4.0 ignores. Sealing the Finished again takes
six lines, and the assertion stands as it was.

**Step 8 was false for Streams in 0.3.0 and 0.4.0.** Only the state was encrypted in a snapshot, and the output was bare records. A transaction that is rolled back stays in the database's log and on its
replicas, and the retry puts other bytes under the same nonces. The journal had excused that, because "whoever could read it in the database could read the keys beside it". That was wrong,
since those keys are encrypted.

| Option | Why not, or why |
|---|---|
| Skip the numbers that were used | The peer counts records, so it would fail. A KeyUpdate needs the next nonce itself. |
| Save clear text, and seal it after the confirmation | A successor would have to cut the same records again, so their boundaries would be saved too. A mistake there would be a reuse on the wire. |
| Tell users to encrypt the whole snapshot | That is an option, and a table with a column for each field cannot use it. |
| **Encrypt the snapshot's output with the Stream's key** | It keeps its length, and the 36 bytes of salt, counter and tag go beside the state. Each snapshot encrypts all unacknowledged output again, as it already copies it. 0.4.0 refuses such a row. |

## Tests

`tests/tls/test_nonces.py` captures every packet, through kills around each call that saves or sends. It checks that no offset ever had two values, and that each record has the next nonce.
`test_clients.py` does so through key updates, an upgrade and a standby. `test_a_stream_survives_with_no_nonce_used_twice` in `test_python.py` also compares two snapshots around a rollback.
