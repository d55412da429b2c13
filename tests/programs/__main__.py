"""A child process cannot import the functions of a package's __main__ module, so it has none."""

import sys

from tests.programs.command import main

sys.exit(main())
