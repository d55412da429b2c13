# A snapshot ignored the hooks of frozen parameters

**Found by** the tester of the framework adapters, a model. A `Trainer` whose callback unfroze layers in the second epoch could not resume.

**Cause.** Only tensors with `requires_grad` were searched for hooks. So the hook of a parameter that was frozen at the loop's start
seemed new once it was unfrozen, and DDP with `find_unused_parameters`, the Trainer's default, gives each parameter one.
The reverse case was silent: a hook that a step had added was lost if its parameter was frozen at the snapshot.

**Fix.** Every tensor is searched. Earlier snapshots describe a frozen tensor as one without hooks, and no version tells them apart.
Accepting that description lost the removal of a frozen tensor's hook without an error, so it needs `--allow-change release`.

**Test.** The two tests of frozen parameters in `tests/unit/state/test_named_state.py`.

**Cost.** Two attribute reads for each frozen tensor in a snapshot.
