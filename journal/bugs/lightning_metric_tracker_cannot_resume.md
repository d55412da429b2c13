Status: open

# A Lightning module with a `MetricTracker` can never resume

**Found by** the tester of the framework adapters, a model.

**Trigger.** The module has a `torchmetrics.MetricTracker`, and calls `increment()` in each validation, as that class requires.

**Symptom.** The job warns that it "may not resume exactly", and goes on committing. Every resume after the first validation fails: `MismatchError:
cannot load state key 'model' ...: submodules ['accuracy.2', 'accuracy.3'] exist on one side only`. The warning's advice, to repeat the change in the
first step, cannot work: the load fails before that step.

**Cause.** `increment` appends a copy of the metric as a submodule. The restore of a module (`state/torch`) requires equal submodules, and
`integrations/lightning/options.py` does not refuse the class. The manual allows a refusal only if the first step does not repeat the change.

**Elsewhere.** Any `ModuleList` or `ModuleDict` that steps extend, such as metrics created for each validation loader.

**Test.** `tests/known_bugs/frameworks/lightning_metric_tracker_cannot_resume.py`, an expected failure. No fix has been tried.
