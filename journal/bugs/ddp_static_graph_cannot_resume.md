Status: open, not attempted.

# A DDP job with `static_graph=True` cannot resume at a step under `no_sync`

**Trigger:** `DistributedDataParallel(static_graph=True)` with gradient accumulation under `no_sync`. Step 0 reduces (`step % 4 == 0`), which PyTorch requires. The newest checkpoint precedes a `no_sync` step, as 3 of 4 do, and a worker is killed.

**Expected:** an exact resume. The run without a failure exits 0.

**Observed:** each attempt raises `expect_autograd_hooks_ INTERNAL ASSERT FAILED` in `backward`, and the job exits 1.

**Cause:** a static graph's first iteration is special and must reduce. In a new process that iteration is the resumed step. `state/torch/attributes.py` excludes `_static_graph_delay_allreduce_enqueued`, and `state/torch/ddp.py` neither prepares nor refuses such a wrapper.

**Repeated:** 3 of 3.

**Control:** `static_graph=False` resumes exactly, and so did `static_graph=True` without `no_sync`.

**Elsewhere:** by reading, the trial restore, and `stop` followed by a resume.

**Found by** the client tester, a model. **Test:** `ddp_static_graph_cannot_resume.py` below `tests/known_bugs`, which is expected to fail.
