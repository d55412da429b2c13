# A test of the changes to the state and the worker

A model that had not written them ran about 35 small programs with `stepmark run`, each with a stop and a resume. It used Python 3.11,
and for some 3.14, and compared them with release 0.5.0.

## Bugs, all fixed

- [A library on a path that a late import adds](bugs/late_import_hides_library.md), and [`reduce` or an inner loop of a comprehension](bugs/collected_range.md), gave a wrong result with exit 0.
- [A step's dict](bugs/step_value_stores_secret_key.md) stored a secret key, and lost the identity of a NaN.
- [An advanced clock reading](bugs/advanced_clock_reading_fails_job.md), and [a conversion after a resize](bugs/conversion_after_resize_fails_job.md), failed jobs that 0.5.0 ran.
- [Computed names](bugs/computed_names_repeat_trials.md) and [a listed constant](bugs/listed_constant_is_hashed_between_phases.md) cost time.

## What held

- No local with an alias was restored: eight kinds, on 3.11 and 3.14. Nor was any after a resize. Four edits of the code gave the expected result or `NameError`.
- Four programs that 0.5.0 and the previous commit had stopped resumed twice to the same bits. One run of 0.5.0 lacked a step's local, which that release never stored.
- The unit tests of comprehensions, clocks and phases pass on 3.14 and 3.15. The audit's seeds 44, 82, 97, 100, 259 and 289 pass.

## The cost of trial restores

Each job has 1,000 steps of 20 ms of sleep, and `--trial-restore-seconds 1`. These are single runs on a shared machine, so the counts are what matters.

| Job | Trials in 0.5.0 | Seconds | Trials now | Seconds |
|---|---|---|---|---|
| Four phases | 4 | 26.0 | 4 | 26.3 |
| An evaluation with its own metric in every 100th step | 1 | 23.8 | 2 | 25.1 |
| 25 names of metrics, one after another | 1 | 23.6 | 5 | 27.1 |
| Computed names of attributes | 1 | 23.1 | 5, and 18 before the fix | 27.4 |

## Leads

- Steps of the wall clock were only read. After a step back, `is_newer_than_process` may take a program that was edited just before the start for a generated one.
- A large listed global is still hashed twice between two phases.
- The exclusion of a machine for a late import was not run on several machines.
