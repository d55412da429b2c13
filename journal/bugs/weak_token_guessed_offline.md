# A listener on a dead node's port could test guessed tokens offline

**Found by** the authors of the encryption, models, and shown by a test in which one end of the handshake learns the
token only after it has sent its own message.

**Cause.** The client's last message depended only on the token and on keys that the listener knew. The strength test
cannot refuse every guessable token: the MD5 of a word looks random.

**Fix.** The first two Noise messages carry CPace shares, and the pre-shared key depends on the CPace key. A peer now
tests one guess for each connection. The job key still enters the pre-shared key directly, so a fault in the CPace code
would leave the earlier protection. `cryptography` has no password-authenticated key exchange, so `transport/cpace.py`
has the map to the curve, which runs once in a process. Nobody outside the project has reviewed it. The session id is
empty, because a fresh one would repeat that map, which is not constant-time, for each connection.

**Second fix.** `--trusted-network` and TLS still sent an HMAC of the token. Every mode now runs the Noise handshake, and those two discard its keys. Without encryption,
the pre-shared key also covers the server's address, which keeps the refusal of forwarded connections. CPace shares in place of the old nonces would have cost
less than half as much, but left two handshakes to review. Each process of a local run now imports `cryptography`: 19 ms of CPU time and 7.7 MB of resident memory (measured twice).

**Test.** `test_peer_cannot_confirm_a_token_that_it_did_not_use_for_its_share` and the draft's test vector, in
`tests/unit/transport/test_encryption.py`, and `tests/unit/transport/test_trusted_network.py`.

**Cost.** Both ends of a handshake together take 1.13 ms instead of 0.66 ms (measured in one process), and 64 more bytes.
There is no further round trip.
