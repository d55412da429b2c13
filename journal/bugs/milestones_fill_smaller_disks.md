# Milestones filled the disks, and the job never committed again

- **Found by** the tester of the limits, a model.
- **Symptom.** With one larger disk, or with all directories on one file system, no milestone was skipped.
- **Cause.** The limit was the sum of the hosts' capacities. A large disk holds only one fragment of an object, and a shared one counted once for each host. A single node that reported 0 disabled the limit.
- **Fix.** `coordinator/checkpoint/capacity.py` computes what the code can use. A storage node reports an id of its file system: the source of a network mount, or else the kernel and the device.
  The shares of spares and the limit of fragment repairs use the same capacities.
- **Test.** `test_milestones_count_only_the_disk_space_that_fragments_can_use`, and `tests/unit/coordinator/test_capacity.py`.
- **Cost.** A storage report has one more field. A node counts only its own fragments as reusable, so milestones take about half of a shared file system, as they did under `run`.
- **Left.** A file system of an unlisted type, or with different source names, still counts for each machine.
