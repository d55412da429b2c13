# A resume was refused because the dataset's options named the job's log

- **Found by** the tester of the library's fixes, a model. It is a regression that no release had.
- **Symptom.** `dataset.options.log_file.<file content>` had another value.
- **Cause.** Every named file was compared, unless it changed after the loader had opened.
- **Fix.** A file that is newer than the worker's process is left out, as for file datasets.
- **Test.** `test_file_that_each_setup_writes_may_differ` in `tests/cluster/pytorch/test_loader_records.py`.
- **Cost.** Data that each set-up copies or downloads is not compared.
