"""Runs main() of the module that the first argument names. Nodes and workers start here."""

import gc
import importlib
import sys

from stepmark.protocol.process import restore_working_directory

if __name__ == "__main__":
    restore_working_directory()
    # Collections take a tenth of the import time (journal/test-suite.md).
    gc.disable()
    module = importlib.import_module(sys.argv.pop(1))
    gc.freeze()
    gc.enable()
    module.main()
elif __name__ == "__mp_main__":
    # multiprocessing runs this in each child of a worker that it spawns, before it unpickles.
    importlib.import_module("stepmark.worker.user_code").prepare_child_process()
