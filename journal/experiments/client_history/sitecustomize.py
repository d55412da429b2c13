"""Python imports this in each process of a batch. An agent then logs each snapshot file that it loads."""

import json
import os
import sys
import time


def install_load_probe():
    from stepmark.agent.buffer_files import BufferFiles

    load_buffer = BufferFiles.load_buffer

    def log_load(files, *arguments):
        is_loaded = load_buffer(files, *arguments)
        with open(f"{os.environ['HISTORY_DIRECTORY']}/file_loads.jsonl", "a") as file:
            file.write(json.dumps({"time": time.time(), "is_loaded": is_loaded, "error": files.error}) + "\n")
        return is_loaded

    BufferFiles.load_buffer = log_load


if "stepmark.launch.node_main" in sys.orig_argv and "agent" in sys.orig_argv[-1]:
    install_load_probe()
