# With a slow link and one machine short of memory, a job never committed

- **Found by** the tester of the limits, a model.
- **Symptom.** An upload took a minute, and the next milestone came sooner. Every 10 s the ranks were restarted for a broken link, which discarded the upload.
- **Cause, fix and test.** Those of [milestone_wait_blamed_on_link](milestone_wait_blamed_on_link.md).
