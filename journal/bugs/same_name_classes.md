# A restored instance got another class of the same name

**Found by** the worker tester, a model. Instances of two classes from one factory both had the second class.

**Cause.** A snapshot names a class by its module and `__qualname__`.

**Fix.** A new instance or enumeration member whose name resolves to another class is refused at the snapshot. In an
attribute it becomes a placeholder. Numbering the classes would have repeated `renumbered_lambdas.md`.

**Test.** `test_instance_of_a_second_class_with_one_name_is_refused` in `tests/unit/state/test_exact_values.py`. The script
holds.

**Cost.** Such a job must name its classes apart.
