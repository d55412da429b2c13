Status: closed for new jobs

# `torch.compile` gives other bits after a resume if input shapes vary

**Found by** the fixer of the PyTorch integration, a model, from a tester's lead. With two threads, a job failed the replay
check at its first recovery. A resume without that check, or a shape that first occurs later, would differ silently.

**Cause.** A process compiles its first shape statically and its second dynamically. Inductor chooses unrolling,
vectorization and parallel sums by the sizes that it saw then. A resumed process sees other shapes first.

**Attempts.** One thread is not enough: in plain PyTorch, a sum of 7 columns still had other bits as a process's first shape
than as its third. `dynamic=False` is exact, and is the script's control. It is no default, because it compiles once for each
shape, and beyond Dynamo's limit falls back to eager code for the shapes that a process sees last. A fix must store and
repeat the order of the compilations.

Three more settings were run once in plain PyTorch, with five shapes and a second process that began at the third:

| Setting | Result | Why it is no fix |
|---|---|---|
| Inductor's `cpp.dynamic_threads=True` and `unroll_reductions_threshold=1` | The first resumed step differs. | Its static kernel has other bits than the dynamic one. |
| The same with `dynamic=True` | Exact | For that reason, it changes the bits of jobs with one shape, which are exact today. |
| `torch.compiler.save_cache_artifacts` with a `job_id`, loaded by the second process | Exact | Checkpoints and archives would hold pickles of generated code, which a resume executes. |

**Fix.** `worker.steps` turns Dynamo's `automatic_dynamic_shapes` off and `fail_on_recompile_limit_hit` on, and refuses a graph with a
symbolic size. `process_local=["torch.compile<shapes>"]` keeps PyTorch's behavior.

**Tests.** `tests/unit/worker/test_compiled_shapes.py` and `tests/cluster/acceptance/test_input_rules.py`, with backends of their own.
They replace the script with Inductor and a kill, which passed once with the fix.

**Cost.** One compilation for each shape, or value of a Python number, and an error beyond `recompile_limit`. The refusal wraps the
private `OutputGraph.call_user_compiler`. If a step first imports PyTorch, only the first setting applies.

## After 0.5.0

The worker's import hook applies all three settings when a step first imports PyTorch. The same hook turns TorchScript's optimizer off.

**Test.** `test_shapes_are_checked_if_a_step_first_imports_pytorch`, in a new process.
