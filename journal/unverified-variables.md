# What the variable check cannot read

The [check of the variables](checked-variables.md) took what it could not read for unchanged, so a resume silently reset it. The proposal was to name all of it. The
constraint was that no ordinary program is newly refused. A prototype met that for the 240 programs of `tests/programs` but two. Reading its rules against programs outside that set
changed most of them.

| Case | Prototype | What it would refuse | Chosen |
|---|---|---|---|
| An object without visible data | Name each | Process groups, scripted modules, compiled JAX functions, `regex` patterns, Parquet and safetensors files, S3 clients, LU factors | Name it unless its package or type is in a list of handles. Read the position of a decompressor. |
| A writable mapping | Name each | `np.memmap(path)` of a token file, whose default mode is `r+` | Name `NAME<writes>` after a write. |
| The environment | Name each change | A first import inside a step, which sets variables | Name what the job's own code writes or mentions. |
| A local that a step may read before it binds it | Name each | `if is_due: loss = ...` before `if is_due: print(loss)`, and any use of an inner loop's result | Name it if no binding of the same step can precede the read. Otherwise restore it if it is a number. |
| A nested generator of a listed loader | Name each | One that only built the dataset | Name it once it has drawn. |
| An object that `state` shares with a listed constant | Name each (not built) | `state["current"] = tasks[name]` | Restore the identity if the contents are equal. |
| A changed string attribute | Name each | `self.phase = "main"` | Name one of 16 characters that the job's own `state_dict` omits. |

Of 63 common objects of the installed libraries, 16 reached an object without visible data (measured). Five of those types give `builtins` as their module, as every extension type does that
declares none. So the first version, which exempted the standard library, would have missed a simulator written with PyO3. The list of handles will lack some constants. Those cost one name in `process_local`, and never a wrong result.

The first version also compared the position of an `mmap`. A tester of the fix, a model, showed that this refused a job that seeks before each `readline`, so it was removed.
A job that reads a mapping in sequence is left to the replay check.

Restoring numbers departs from "a checkpoint saves no variable". The alternatives were a refusal of the correlated conditions above, or tracing each read, which comes too late for the checkpoints
between the binding and the read. Objects are not restored, because they have aliases, may be large, and may be secrets. A local that every read takes from an earlier step is named even if it is a number, because a resize could not restore it.

Jobs that began before rules version 5 get no new name. They would otherwise fail at their first checkpoint after the upgrade.

## The programs

Each of the 240 programs ran once with its correction and without faults, and the 122 that have a correction also without it. One gets a new name:
`numpy_molecular_dynamics_with_mapped_trajectory` lists `trajectory<writes>`. It assigns each frame, so its result was right. With `+=` in that line, it would have added the repeated steps twice.

## What remains

`tests/unit/state/test_known_issues.py` and `test_extension_verifies_the_final_checkpoint` in `tests/cluster/acceptance/test_variable_check.py` have an expected failure for each.

| Limit | Why no fix is possible, or what was tried |
|---|---|
| A library's global, in Python or in C | [Comparing the former](bugs/library_global_lost.md) named 96 of 240 programs. No Python object shows the latter. |
| An object that a condition binds and a later step reads | See above. The resume fails with the local's name, and gives no wrong result. |
| A resume from the job's last checkpoint has no replay check | A replay needs a step that ran on from the live state, and the input had ended. Running from the previous checkpoint instead verifies that one, and an extension usually changes the arguments or code, after which earlier steps may not be repeated. The check of the variables and the trial restore apply as to any other resume, so this hides only the other rows here. Not built. |
| Progress inside an exempt object, such as a progress bar's count | A step changes it in every ordinary job. Only the job knows whether a result depends on it. The replay check catches that if the repeated step shows it. |
| An ordinary file keeps the writes of repeated steps | Any process may write it, and a log is the usual case. Undoing the writes needs a copy of the file for each checkpoint. `worker.emit` is the exact output. |
| The order of a set of objects that hash by identity | It follows their addresses, so two runs without any failure differ too, and there is no result to reproduce. Naming such sets would refuse each job that only tests membership. |
| A secret that `state_dict` returns | `load_state_dict` needs it. Omitting it would restore another state, and a name cannot tell it from a cursor such as `page_token`. |
