# Nothing was archived after `--accept-lost-output`

**Found by** the tester of known cluster faults, a model. The job exited 75 although its archive had the lost bytes.

**Cause.** A copy required all output to be readable in the cluster.

**Fix.** It requires only what the archive lacks, and keeps a short last segment that the cluster cannot serve. Not fixed: if
both lack the bytes, the copy and `stepmark archive` still fail, because an archive cannot describe a gap.

**Test.** `tests/simulation/test_archive_integrity.py`:
`test_accepted_loss_of_output_stops_the_copies_only_if_the_archive_lacks_it`. The script holds.

**Cost.** None.

**Considered.** A segment that marks a gap, with a placeholder file. A copy rewrites all output after a damaged segment, so it
could then replace intact archived bytes with a gap. That needs a merge of single segments first. It was designed, not built.
