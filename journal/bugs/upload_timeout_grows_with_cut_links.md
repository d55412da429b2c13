# Two cut links blocked every checkpoint after the first

**Found by** the history tester, a model. A rank reached one of the three machines of the other domain, and
checkpoints were over 60 s apart. Each attempt aborted with `no progress`.

**Cause.** Connect timeouts doubled the uploader's timeout for slow transfers, even if the upload then succeeded. It
grew as fast as the attempt's timeout, so later uploads never got to the reachable node in time.

**Fix.** Connections have their own timeout. It doubles only when a whole upload fails, and a stored object resets it.

**Test.** `tests/unit/parts/test_connect_timeouts.py`. The tester's script passes.

**Cost.** If every new connection needs more than a failure timeout, an upload that has no open ones fails and is
repeated. Each unreachable node that an upload tries still delays it by a failure timeout, once a minute.
