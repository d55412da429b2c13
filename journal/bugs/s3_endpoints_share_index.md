# Two datasets with one URL on different stores shared one index

- **Found by** the data tester, a model.
- **Symptom.** The second dataset had the first one's 500 records instead of its 1,000.
- **Cause.** The name of the index had only the format, patterns and URL.
- **Fix.** From rules version 2, it also has the file system's options, which include a URL's host. Credentials, tuning
  and objects are left out by name, so a rotated token keeps the index and no secret is hashed into a name.
- **Test.** `tests/unit/data/test_s3_listing.py::test_stores_with_one_url_have_their_own_indexes`. The script passes.
- **Cost.** A changed endpoint causes a new scan. Two stores that differ only in their credentials still share an index.
