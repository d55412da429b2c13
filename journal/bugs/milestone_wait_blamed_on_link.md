# Ranks that waited for a slow upload were restarted for a broken link

- **Found by** the tester of the limits, a model.
- **Symptom.** One machine kept its snapshots on the disk, and the ranks reached a milestone during an upload. They were restarted every 10 s. On a slow link nothing ever committed.
- **Cause.** Only that machine's rank lacked a permit. The others waited for it in a barrier, which looks like a collective whose last message was lost.
- **Fix.** While some ranks wait for a commit, the others for those, and an upload or commit is in progress, the link's timeout does not run, and no rank's upload is paced.
  Exempting every wait for a holding rank was rejected by reading: a link can break in the last collective before a checkpoint.
- **Test.** `test_wait_at_a_milestone_for_a_rank_with_one_buffer_is_no_broken_link`.
- **Cost.** A link that breaks in that state is found only after the upload.
