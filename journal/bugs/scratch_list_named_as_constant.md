# A listed scratch list was named `candidates<identity>`, and the first failure ended the job

**Found by** the tester of the state fixes, a model, as a regression of the fix in listed_constant_copied.md. Each step of a
genetic algorithm filled the list with new instances, and kept the best in `state`.

**Cause.** The check recorded only the classes in each variable, so instances that the loop had created counted as those of a constant.

**Fix.** It keeps one sampled instance of each class. A variable that no longer holds any of them is no constant.

**Test.** `test_listed_variable_whose_instances_each_step_replaces_is_no_constant`. The script holds.

**Cost.** Those instances stay in memory. A variable that has lost only its sampled instances is not named.
