# A resume lost the hooks of a submodule that a step had added

**Found by** the tester of the adapters, a model. Release 0.5.0 refused every resume with an added submodule.

| Trigger | Symptom | Cause | Fix |
|---|---|---|---|
| A step adds a layer with a hook, and after a resume another step gives it a second hook. | Other weights, with exit 0 | PyTorch numbers hooks from 0 in each process, so the second took the id of the first. | The restore reserves the ids in the added module's tables. |
| The added layer registers its own method as a hook. | A warning, and a failed resume | A method of an unfinished node had no form in the snapshot. | It is saved as its function and a cycle to the layer. The function counts as named code. |
| The first step after a resume adds a `deepcopy` of a layer with a restored hook. | A warning, and the next resume fails | The copy got the wrapper that such a hook has in that step. | The wrapper is copied and pickled as its hook. |

**Tests.** `test_copy_of_a_module_in_the_first_step_gets_the_restored_hook_itself`, `test_new_hook_does_not_take_the_id_of_one_on_an_added_submodule`, and `test_steps_may_add_and_remove_submodules[add_layer_with_its_own_hook]`.

**Cost.** None.
