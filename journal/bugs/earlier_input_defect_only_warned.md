# A job of an earlier release went on with a known defect of its input

**Found by** the reader of the known issues, a model. It omitted files or ran steps without records, with one warning in a rank's log.

**Cause.** A stored job keeps its input rules, so that it keeps its bits. Nobody had agreed to the defects.

**Fix.** A rank that has met one refuses the resume, or its next snapshot, until `--allow-change release`. Snapshots record that consent.
The defects themselves stay, and so do those that no code detects, such as uncompared tables and [unaligned slices](released_views_lack_alignment.md).

**Cost.** Such a job needs the option once after an upgrade. One that first meets the defect in a step fails there, and resumes from its last checkpoint.

**Test.** `test_defect_of_version_1_needs_consent_once`.
