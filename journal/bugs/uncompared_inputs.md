Status: open

# A resume accepts a changed extension, validation dataset or late PyTorch kernel

**Found by** the auditor of the manual, a model. The manual admitted each, and the known issues omitted them. Each job below used the changed thing in every tenth step,
which the replay check did not reach, and exited 0 on real processes.

| Change between two launches | Result | Why it stays |
|---|---|---|
| The job's own C extension is rebuilt with another constant. | `1 101` instead of `1 2` | Its bytes are no fingerprint: `gcc -g` gave one source other bytes in two directories. Where each machine builds its own, every recovery that moves a rank would fail. |
| `ATEN_CPU_CAPABILITY` changes, and the function imports PyTorch. | Another softmax. With the import at module level, the launch is refused. | Tried: `compute_arithmetic_digest` directly after the import. With `OMP_NUM_THREADS=2` it starts OpenMP's threads, and a forked child then hung in its first kernel. NumPy's kernels are still compared, so other vector units usually show. |
| A validation loader's file is edited. | `1 101` instead of `1 2` | Tried: [each checkpoint kept the launch's digests](../experiments/saved_file_lists.patch), and the expected failure passed. But a job that only prints samples for `prompts/*.jsonl` then failed 30 steps after its resume, because a prompt had been added. Release 0.5.0 finishes it with the same state. Nothing shows whether a dataset affects the state. |

Any other file that a job only reads has the same effect. Hashing each one at a snapshot would also refuse changed logs and caches (by reasoning).

**Tests.** These are expected to fail: `test_changed_extension_of_the_job_is_compared`, `test_kernels_of_a_late_import_of_torch_are_compared` and
`test_changed_validation_dataset_is_refused_by_the_next_launch`.
