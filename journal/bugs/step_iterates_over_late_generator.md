Status: open for Accelerate's seedable sampler, a sampler that replaces its generator, and a generator that a pass before the first batch creates.

# A step that iterated over the training loader made the job unresumable

**Found by** the tester of the worker library, a model. The first recovery failed with `MismatchError`. Release 0.3.0 resumed a
sampler that creates its generator in its first pass. It also fails with the seedable sampler, and with one that replaces its generator.

**Cause.** `SamplerState` gave the loop its own stream only of the generators that existed when the loader was opened.

**Fix, in part.** It does so also for a generator that a sampler creates in the pass. The cursor saves the loop's stream, and the next
epoch continues the pass's.

**Attempt.** The other cases are refused, and the small fixes that were considered would make them silently inexact. Resetting the seedable
sampler's `epoch` leaves the pass counter of Accelerate's wrapper unsaved. A generator that exists at the first batch may be one that the job
assigns after `worker.steps`, and a resume would replace the reproduced one with it. Release 0.3.0 reseeded such a generator.

**Second attempt.** Under input rules 6, a generator that replaces a listed one counted as a late one. The test's replaced generator passed. Resumes of eight kinds of
sampler with six kinds of step were then compared in one process. Most refusals became exact resumes, but two of five became wrong results if `set_epoch` alternates
between two lasting generators and a step draws from one through an alias. A sampler that replaces its generator in `__iter__` got new refusals. It was undone.

**Test.** `test_step_may_use_a_generator_that_the_sampler_has_created` in `tests/cluster/pytorch/test_loader_epochs.py`. The tests after it show the rest.

**Cost.** Two more swaps of that generator's state for each batch.
