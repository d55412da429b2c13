Status: fixed

# An agent reported the sent fraction of its previous upload

- **Found by** the lead, a model, by reading [the fix for a retry at a notice](retry_replaces_finished_upload.md). It was shown in a unit test, not on real processes.
- **Symptom.** From a snapshot until the first tick of its upload, a report had the previous upload's fraction, usually 1. At a notice, the leader could then count the rank as half done,
  and keep an upload that had barely begun. The timeout of a recovery's commit reads the same field.
- **Cause.** At each tick, the node assigns the fraction of its last transfer, also after that has ended. A reset at `StartUpload` alone would have left the time of the seal.
  The simulator reset the field itself.
- **Fix.** The agent's state machine sets it to 0 whenever no upload runs. The simulator no longer does.
- **Test.** `tests/unit/agent/test_upload_fraction.py`.
- **Cost.** None. An upload that is being cancelled still reports its fraction until its thread returns.
