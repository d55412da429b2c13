Status: closed

# Datasets that differ only in their credentials share an index

**Found by** the tester of the listed leads, a model.

**Symptom.** One URL served other bytes for each token. The second dataset counted 10 steps instead of 20, and its read
failed with `changed after it was indexed`. In the test, it silently lacks a shard that only its own listing has.

**Cause.** The name of an index [omits credentials](s3_endpoints_share_index.md).

**Attempt.** With credentials in the name, the test passed, but `test_credentials_do_not_enter_the_name_of_an_index`
failed. A hash of the secret would be stored, and a rotated token would lose the index and the launch's file list.

**Fix.** A process remembers the credentials of each index in memory, and refuses others.

**Test.** `test_one_url_with_two_credentials_is_refused`.

**Cost.** A step cannot reopen a URL with a rotated token. Credentials in objects or in the environment are not compared.
