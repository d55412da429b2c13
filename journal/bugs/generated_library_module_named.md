Status: fixed

# A compilation by Inductor before `worker.steps` failed the job

**Found by** the tester of programs, a model. The first checkpoint named the globals of `torch._inductor.runtime.compile_tasks.<hash>`. That ended the manual's
recipe for `--prestart`, and each compiled job with two phases. Release 0.5.0 ran them.

**Cause.** Inductor's modules are files outside `site-packages`, so they counted as the job's. They hold pybind11 functions, which the rule for
[extension objects](../unverified-variables.md) named. A global of the job with `torch.ops.aten.add` or a function of DuckDB was named for that reason too.

**Fix.** A submodule of an installed package is the library's, unless an import has loaded it from a file of the job. The function types of pybind11 and nanobind are handles.

**Tests.** `test_submodule_that_a_library_generates_is_not_the_jobs` and `test_function_of_an_extension_is_not_named`. Both of the tester's scripts hold.

**Cost.** None.
