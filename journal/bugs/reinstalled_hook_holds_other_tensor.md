# A hook that a resumed step adds again can hold another tensor

**Found by** the reader of the journal, a model, and reproduced with snapshots in one process. A step added a hook if the module
had none, and gave it a copy of the current bias. After a resume the hook had a later bias.

**Cause.** The check of a changed hook compares its code and scalars. The snapshot warns, and the replay check refuses the resume
if the repeated step differs, but a final checkpoint has no such step.

**Attempt.** A prototype also compared the hook's tensors and keyword-only defaults, and refused this job. It also refused a job that
adds a hook with a new mask in each step, and one whose hook fills a buffer. Both are exact without it, so it was dropped.

**Fix.** A snapshot names the owner as `PATH<hooks>` if the loop has given it a hook or function that holds more than the compared
scalars. A method or callable instance always does.

**Test.** The two tests of hooks in `tests/unit/state/test_named_state.py`.

**Cost.** The two correct jobs must list that name.
