"""What the tracing of reads adds to a set-up. The variants alternate. See journal/prestart.md."""

import subprocess
import sys

SCRIPT = """
import os, sys, tempfile, time, torch
from stepmark.worker.early_reads import EarlyReads
directory = tempfile.TemporaryDirectory()
{imported}
start = time.monotonic()
reads = EarlyReads() if sys.argv[1] == "traced" else None
{setup}
end = time.monotonic()
reason = reads and reads.describe_change()
print(f"{{end - start:.2f}} s, check {{time.monotonic() - end:.3f}} s", reason or "")
"""
MODEL_IMPORT = "from transformers import GPT2Config, GPT2LMHeadModel"
SETUPS = {
    "empty": ("", ""),
    "100,000 calls": ("", "for _ in range(100_000): os.getppid()"),
    "import transformers": ("", MODEL_IMPORT),
    "from_pretrained": (
        f"{MODEL_IMPORT}; GPT2LMHeadModel(GPT2Config(n_layer=2)).save_pretrained(directory.name)",
        "GPT2LMHeadModel.from_pretrained(directory.name)(torch.zeros(1, 256, dtype=int))",
    ),
}

for name, (imported, setup) in SETUPS.items():
    for variant in ("plain", "traced") * 3:
        command = [sys.executable, "-c", SCRIPT.format(imported=imported, setup=setup), variant]
        result = subprocess.run(command, capture_output=True, text=True, check=True)
        print(name, variant, result.stdout.strip(), flush=True)
