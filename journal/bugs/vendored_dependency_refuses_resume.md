Status: fixed

# An unchanged job was refused because a child had imported a vendored library

- **Found by** the library tester, a model.
- **Symptom.** A `multiprocessing` child imported `setuptools`. Each resume was refused with `backports is 1.9.0, expected 1.2.0`, and so was each recovery once
  [those compared indirect libraries](recovery_accepts_other_dependency.md). Release 0.5.0 passed both. It refused the resume if a step itself had extended `sys.path`.
- **Cause.** The snapshot had the version in `setuptools/_vendor`. The restore predicted that import on the worker's `sys.path`, and found the installed copy.
- **Fix.** An indirect library has the key `dependency:shadowing:NAME` if the path at the end of the job's import has another copy. A restore does not predict such a key, and its real import
  is still compared. Children get that path through the environment, because a spawned one starts with its parent's extended `sys.path`.
- **Rejected,** by reasoning. Predicting no indirect library would refuse each upgrade only in the step that imports it. One key for both copies would depend on the order of their imports.
- **Test.** `test_dependency_that_shadows_an_installed_one_is_compared_only_at_its_import`. The tester's script holds.
- **Cost.** One more search of the path for each library. A changed vendored copy is refused at the first snapshot after its import. A checkpoint that has
  such a version under the plain key needs `--allow-change dependencies` once.
