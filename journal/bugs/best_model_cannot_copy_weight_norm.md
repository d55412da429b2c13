# `load_best_model_at_end` failed for a model that cannot be deep-copied

**Found by** the tester of the framework adapters, a model. A model with `weight_norm` failed before its first step.

**Cause.** The adapter copied the whole model, and did so before `on_train_begin` could resize it.

**Fix.** It copies only the `state_dict`, at each best save. The holder has the model's class name and submodule names, so that it takes the copy in a checkpoint of 0.5.0.

**Cost.** Such a checkpoint is refused if the model keeps an unregistered module, or another object with `state_dict`, in an attribute.

**Test.** `test_job_equals_its_framework_alone` with `create_with_best_model`. `test_whole_copy_of_release_0_5_0_is_restored_and_refilled_with_its_digests`.
