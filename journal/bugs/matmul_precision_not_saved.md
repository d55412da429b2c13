Status: closed

# A resume lost a step's change of the float32 precision

**Found by** a model, by reading. `torch.set_float32_matmul_precision` changes CPU results.

**Fix.** It is a saved library setting, together with the `fp32_precision` attributes. They are one value, because each setter
changes the others, and the older getter raises once they contradict it.

**Test.** `tests/unit/state/test_float32_precision.py`. **Cost.** Seven more getter calls for each snapshot.
