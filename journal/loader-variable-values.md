# A dataset's attributes that steps change

## Problem

A `TorchLoader`'s objects are exempt from the check of the variables, because its resume reproduces them by reading. That fails if a hook assigns a
curriculum's setting, or if an evaluation draws from the same generator. The job committed checkpoints that could not resume.

## Options

These were compared by reasoning. Only the last was built.

| Option | Verdict |
|---|---|
| Digest the variables around each read, to tell who changed them | A tokenizer alone takes 0.1 s to digest. It would also only refuse the job. |
| A trial restore when a variable first changes | It only refuses, and passes if a generator's first evaluation comes later. |
| Put the dataset into the state | Reading again would then advance restored generators. |
| **Save the changed attributes in the cursor** | Chosen |

## Design

A snapshot already has the names of the changed variables. The cursor now has their values too, if they are attributes below the dataset or the
collator, and are numbers, generators, or small containers and arrays. A sampler's are left out, because a seek runs it again from the epoch's start.
Strings above 15 characters are left out, because they may be secrets.

A resume first tries to read as before. With the values assigned, it then reads the last batches and compares them. If even reading from the job's
start fails, it assigns the values and seeks to the end. Every way must end with the saved digests of all variables.

That last way compares no earlier batch, and at first [hid changed data](bugs/saved_attribute_hides_changed_data.md). So the guess that it need not know who
changed a variable was wrong. A shallow comparison around each read now tells, and only a job whose steps have written takes that way.

## Limits

A step's change to a larger or other value is still named only by a resume. So is one that loader processes have not seen, and one that returns an
attribute to its initial value within the epoch of the checkpoint.
