# `stepmark export` crashed for a large sparse tensor or `bytes`

**Found by** the archive tester, a model. The cause, fix and test are those of
[export_header_too_large](export_header_too_large.md). The script holds.
