Status: open, as a limit. Whoever can check the arguments can test a guess.

# Short arguments could be recovered from an archive

**Found by** the tester of known issues, a model. Two six-digit arguments were recovered from `record` in 2 s.

**Cause.** The fingerprint had a fast digest of all arguments and 12 bits of each. Each replay reference had another
fast digest of them.

**Fix.** The fingerprint has one scrypt digest (N = 65,536) and the option names, and references hash only that. The
scrypt's input is 0.3.0's digest, so stored records and snapshots convert without the arguments, and a resume neither is
refused nor counts as changed. A key is not possible, because an archive resumes under any token, and the salt is
constant, because agents compare fingerprints before a job exists. One short secret among known arguments therefore
still falls to about a million scrypts, and files that 0.3.0 wrote keep their digests.

**Left.** No fix exists for that. An archive must resume with only its arguments, and refuse others, so a resume is
itself a test of a guess, whatever the fingerprint. `tests/fixtures/test_stored_secrets.py` has the expected failure.

**Test.** `tests/unit/launch/test_argument_mismatch.py`: `test_each_guess_needs_all_arguments_and_a_slow_hash`,
`test_no_file_of_a_run_or_its_archive_holds_an_argument`, with 0.3.0's values and the stored runs for the resume. The
script holds.

**Cost.** One scrypt of 64 MiB in each launcher of a job with arguments, and in each process that reads an old
fingerprint. A mismatch no longer says which value differs.
