# Nothing was archived after `--accept-lost-output`

**Found by** the tester of known cluster faults, a model. The job exited 75 although its archive had the lost bytes.

**Cause.** A copy required all output to be readable in the cluster.

**Fix.** It requires only what the archive lacks, and keeps a short last segment that the cluster cannot serve. If both lack the bytes, the
archive gets a segment that marks the gap. `output` and `verify` report it, and a job from that archive needs `--accept-lost-output` too.

A copy rewrites all output after a damaged file, so a gap could replace intact archived bytes. It is therefore written only where the archive's
record has no bytes, and only for a certain loss. In the other cases the copy still fails, and `stepmark archive` refuses lost output.

**Test.** The last two tests of `tests/simulation/test_archive_integrity.py`, and `test_archive_with_a_gap_reports_it_and_resumes` in
`tests/cluster/faults/test_verified_commits.py`. The script held after the first part of the fix.

**Cost.** None.
