"""What all programs share: the fault points, the result file and the printed remedies."""

import hashlib
import json
import os
import time
from pathlib import Path

import torch

# The runner replaces these two lines in its copy of this file with the lists that an error prints.
PROCESS_LOCAL = []
LOADER_PROCESS_LOCAL = []


def get_rank():
    return int(os.environ.get("RANK", 0))


def wait_for_fault(point):
    """Block while the runner injects its fault for `point`. Only files hold the progress."""
    if not Path("faults").exists():
        return
    time.sleep(0.1)  # The previous step's checkpoint commits meanwhile.
    path = Path(f"faults/{point}.{get_rank()}")
    if path.exists():
        path.rename(request_path := Path(f"faults/request.{point}.{os.getpid()}"))
        while request_path.exists():
            time.sleep(0.05)


def compute_digest(value):
    if isinstance(value, torch.nn.Module):
        value = value.state_dict()
    if isinstance(value, dict):
        return compute_digest([[str(key), compute_digest(item)] for key, item in value.items()])
    if isinstance(value, list | tuple):
        value = [compute_digest(item) for item in value]
    elif torch.is_tensor(value):
        value = value.to_local() if hasattr(value, "to_local") else value
        value = value.detach().contiguous().reshape(-1).view(torch.uint8).numpy().tobytes()
    return hashlib.sha256(repr(value).encode()).hexdigest()[:12]


def write_result(**values):
    wait_for_fault("end")
    digests = {name: compute_digest(value) for name, value in values.items()}
    Path(f"result.{get_rank()}.json").write_text(json.dumps(digests))


def create_points(count, seed):
    inputs = torch.randn(count, 8, generator=torch.Generator().manual_seed(seed))
    return torch.utils.data.TensorDataset(inputs, inputs[:, :3].argmax(1))


def create_network(dropout=0.1, normalize=False):
    nn = torch.nn
    normalization = nn.BatchNorm1d(16) if normalize else nn.Identity()
    layers = [nn.Linear(8, 16), normalization, nn.ReLU(), nn.Dropout(dropout), nn.Linear(16, 3)]
    return nn.Sequential(*layers)


def create_sentences(count, seed):
    """Return texts of 3 to 10 words, and their labels."""
    generator = torch.Generator().manual_seed(seed)
    lengths = torch.randint(3, 11, (count,), generator=generator).tolist()
    rows = [torch.randint(0, 26, (length,), generator=generator).tolist() for length in lengths]
    texts = [" ".join(f"w{index}" for index in row) for row in rows]
    return {"text": texts, "label": [row[0] % 2 for row in rows]}


def create_tokenizer():
    from tokenizers import Tokenizer, models, pre_tokenizers
    from transformers import PreTrainedTokenizerFast

    special = {f"{name}_token": f"[{name}]" for name in ("pad", "eos", "unk", "mask")}
    words = [*special.values(), *(f"w{index}" for index in range(28))]
    tokenizer = Tokenizer(models.WordLevel({w: i for i, w in enumerate(words)}, "[unk]"))
    tokenizer.pre_tokenizer = pre_tokenizers.WhitespaceSplit()
    names = ["input_ids", "attention_mask"]
    return PreTrainedTokenizerFast(tokenizer_object=tokenizer, model_input_names=names, **special)
