# A spreadsheet evaluated metric names

**Found by** the tester of assumptions, a model. Gnumeric showed 42 for the name `=6*7`.

**Cause.** The CSV had the names as they were.

**Fix.** Such a name gets a leading apostrophe. So does one that starts with an apostrophe, which makes the change reversible.

**Test.** `tests/unit/tools/test_metric_files.py`.

**Cost.** A program that reads such names from the CSV must remove it. JSON Lines are unchanged.
