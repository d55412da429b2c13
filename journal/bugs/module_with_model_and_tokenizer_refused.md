Status: fixed

# A module with a model of `transformers` and its tokenizer was refused at the first padded call

**Found by** the tester of ordinary programs, a model. Release 0.5.0 does the same.

**Symptom.** The first checkpoint failed the job with `state/model<attributes>/tokenizer/_tokenizer`.

**Cause.** Such a module saves the objects of `transformers` by their fields. The tokenizer's backend was then compared by itself, with the padding
that each call sets anew.

**Fix.** The backend of a tokenizer of `transformers` is compared without its padding and truncation there too. An added token is still named.

**Test.** `test_module_may_hold_a_pretrained_model_and_its_tokenizer`. The tester's script holds. **Cost.** None.
