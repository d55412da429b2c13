# A constant `HashingVectorizer` was named as changed

**Found by** a tester of ordinary programs, a model. The job only called `transform`.

**Cause.** The first call stores `_stop_words_id`, which marks the stop words as checked.

**Fix.** The digest of a variable omits that attribute of scikit-learn's classes. A `CountVectorizer` that is given a vocabulary
and never fitted is still named, because its first call sets `vocabulary_`.

**Test.** The case `vectorizer` of `test_constant_that_is_read_is_not_named` in `tests/unit/state/test_constants.py`.
The program `sklearn_online_topics_after_loop` needs no correction now.

**Cost.** None.
