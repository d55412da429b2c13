# What a restore does with a changed program

## Problem

Release 0.4.0 merged a changed program's initial values into the saved state, and then recomputed learning rates from PyTorch's private
closed forms or by calling a `LambdaLR`'s function. Six open bugs came from that, each with a wrong result and exit code 0.
A drawn seed looks like a new setting, and a rate that the loop has modified looks like a scheduled one.

## Options

| Option | Result |
|---|---|
| More closed forms and probes | The last ones caused [side effects](bugs/zero_rate_probe_has_side_effects.md) and [wrong milestones](bugs/new_milestones_give_other_rates.md). |
| Saved values always win | `--lr 0.5` is silently ignored, an extended schedule stays at rate 0, and reordered lists exchange their values. |
| Refuse scheduler settings only | A prototype added 39 lines and deleted 309. A drawn run id was still replaced. |
| One `--allow-change state` for all replacements | The user who confirms a new rate also replaces the seed. |
| **Replace by key, and never compute** | Chosen |

## Design

- `--allow-change state:KEY` replaces the values at or below that key that no step has changed.
- A scheduler's settings are never replaced. The prototype found schedulers by class, which cannot see one inside another object's
  `state_dict`. A dict with the key `_last_lr` now counts, so wrappers need no list. `lr_lambdas` is excluded, because a callable
  may hold all of the job's arguments.
- A closure cannot be compared. So a changed program needs `--allow-change state` if all scheduled rates are 0.
- The same option is needed if two items of a list begin equal and their saved values differ. This compares the new process's initial
  items, so the format is unchanged. It hashes the arrays outside modules and optimizers twice, only for a changed program.
- A clock reading keeps its saved value, as with an unchanged program. Before, it was replaced unless the job had already resumed once.

There is no option to keep a drawn value. The job sets it from `load_state`.

## Earlier releases

The restore of the variables that 0.2.0 saved had 446 lines, which moved each variable into a new state key. They are now refused by name.
Refusing every such snapshot would be shorter, but 0.2.0 also saved the attributes of a scheduler in `state` as changes of the local
that refers to it. Those assignments stay in `state/compat/variables.py`, so ordinary PyTorch jobs still resume.

Formats 1 and 2 have digests of only some initial scalars. Instead of deriving which keys they leave undetermined, every changed program
needs `--allow-change state`, and no value is replaced.

A job whose recovery lost a variable under 0.3.0 no longer resumes. The record keeps the names, because every reader must still warn.

## Cost

CPU seconds of a changed program's restore, measured three times on a loaded machine. An unchanged program runs none of these checks.

| State | 0.4.0 | With the check of lists |
|---|---|---|
| 400 MB in four listed arrays | 0.05 to 0.06 | 0.16 to 0.18 |
| An initial list of 1,000,000 integers | 0.14 to 0.16 | 5.4 to 5.8 |

The check has since skipped a large list that no step has changed. One that steps change still has about that cost.
