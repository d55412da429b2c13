# A resume lost a step's second use of a submodule

**Found by** the tester of the adapters, a model. A step appended a model's activation to it again, or removed such a repetition. The resume had the initial
layout without a warning, and only the replay check stopped it. With a repeated `Linear`, the restore was refused.

**Cause.** The layout counted as unchanged if `named_modules` gave the same names, and that method skips repetitions.

**Fix.** The comparison covers each key of each submodule, and the child that it leads to.

**Test.** `test_steps_may_add_and_remove_submodules[repeat_initial_layers]`.

**Cost.** One more pass over the submodules in each snapshot.
