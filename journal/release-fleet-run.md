# The release's faults at full size

**The question, written before the run.** Since [the last run on 500 machines](time-profile-after-tails.md), evacuations and repairs have changed
for [slow links](repairs-on-slow-links.md), and so has the leader's handling of [notices to all machines](bugs/notices_to_all_overload_leader.md), which committed nothing in that run.
Do the same faults leave the output equal to the model's, and does SIGTERM to all now commit within 30 s? One machine cannot answer that: the
leader's load, the wide code and the starved machines only appear with hundreds.
