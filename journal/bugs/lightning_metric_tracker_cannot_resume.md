Status: fixed

# A Lightning module with a `MetricTracker` can never resume

**Found by** the tester of the framework adapters, a model.

**Trigger.** The module has a `torchmetrics.MetricTracker`, and calls `increment()` in each validation, as that class requires.

**Symptom.** The job warns that it "may not resume exactly", and goes on committing. Every resume after the first validation fails: `MismatchError:
cannot load state key 'model' ...: submodules ['accuracy.2', 'accuracy.3'] exist on one side only`. The warning's advice, to repeat the change in the
first step, cannot work: the load fails before that step.

**Cause.** `increment` appends a copy of the metric as a submodule. The restore of a module (`state/torch`) requires equal submodules, and
`integrations/lightning/options.py` does not refuse the class. The manual allows a refusal only if the first step does not repeat the change.

**Elsewhere.** Any `ModuleList` or `ModuleDict` that steps extend, such as metrics created for each validation loader.

**Fix.** If the names of a module's submodules differ from the initial ones, its node also holds the children of each changed parent
(`state/torch/submodules.py`). An added submodule is saved by the fields of its `__getstate__`, and a restore calls its `__setstate__`, as pickle
does. A library's function in an attribute is saved by name.

**Test.** `tests/unit/state/test_changed_structure.py`, and the row `metric_tracker` of `test_option_table.py`. The script holds.

**Failed attempt.** The migration of snapshots before version 3 took the node's fourth item for an attribute table, and silently reset
`_increment_called`. The script did not show that, but a resume at every step did. The migration now needs a snapshot without outlines.

**Cost.** One more walk of the submodules at each snapshot; not timed. A checkpoint that names a class or function which the initial state lacks needs
`--trust-archive` with `--from-archive`. That now includes a library's function that a step has assigned, which was a placeholder.

**Second fix.** The first paired submodules by name, so the tester of ordinary programs could not insert one before another. They are now paired by
identity, and a moved one keeps its initial name in the attribute tables.

**Not covered.** A step that changes classes but no name, takes a submodule from another model, or adds a parametrized one.
The resume is refused as before.
