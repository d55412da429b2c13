# A renamed key or attribute started again at its initial value

**Found by** the reader of the manual's promises, a model. With `--allow-change code`, a counter that was renamed after step 3 ended at 3 instead of 6.

**Cause.** A new key and a removed key each needed no option, and nothing related the two.

**Fix.** If a dict or object gains a name, and loses one whose value steps may have changed, the resume needs `state:KEY` with the lost name.
A snapshot now lists the names of the initial attributes, so those of a checkpoint of 0.5.0 are not compared.

**Cost.** An unrelated addition beside such a removal needs the option too.

**Test.** `test_renamed_key_is_refused_unless_its_earlier_name_is_given` and `test_renamed_attribute_is_refused_and_a_removed_one_is_not`.
