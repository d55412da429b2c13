"""Replaces itself with the job's file.

A child process that is not forked inherits sys.path and the environment, and finds the job's
functions and classes through this module when it unpickles them.
"""

import importlib.util
import os
import sys

from stepmark.worker.user_code import JOB_FILE_VARIABLE, install_import_hook

install_import_hook()
specification = importlib.util.spec_from_file_location(__name__, os.environ[JOB_FILE_VARIABLE])
assert specification and specification.loader
sys.modules[__name__] = module = importlib.util.module_from_spec(specification)
specification.loader.exec_module(module)
