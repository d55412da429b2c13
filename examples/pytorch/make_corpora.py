"""Writes sample corpora, a tokenizer and a small untrained Llama for fsdp_language_model.py.

python examples/pytorch/make_corpora.py data
"""

import argparse
import gzip
import json
import random
import sys
from pathlib import Path

import torch
from tokenizers import ByteLevelBPETokenizer
from transformers import LlamaConfig, LlamaForCausalLM, PreTrainedTokenizerFast

if sys.version_info >= (3, 14):
    from compression import zstd
else:
    from backports import zstd

SUBJECTS = ["the pilot", "a baker", "the old judge", "our neighbor", "a student"]
VERBS = ["found", "painted", "sold", "repaired", "lost"]
OBJECTS = ["a boat", "the red door", "two lamps", "a map", "the garden gate"]


def generate_story(rng):
    sentences = [map(rng.choice, (SUBJECTS, VERBS, OBJECTS)) for _ in range(rng.randint(5, 40))]
    return " ".join(" ".join(words).capitalize() + "." for words in sentences)


def generate_sums(rng):
    pairs = [(rng.randrange(20), rng.randrange(20)) for _ in range(rng.randint(1, 12))]
    return "\n".join(f"{left} + {right} = {left + right}" for left, right in pairs)


def write_shard(path, texts):
    data = "".join(json.dumps({"text": text}) + "\n" for text in texts).encode()
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(zstd.compress(data) if path.suffix == ".zst" else gzip.compress(data, mtime=0))


def write_model(directory, texts):
    encoder = ByteLevelBPETokenizer()
    encoder.train_from_iterator(texts, 384, show_progress=False, special_tokens=["<end>"])
    tokenizer = PreTrainedTokenizerFast(tokenizer_object=encoder, eos_token="<end>")
    tokenizer.save_pretrained(directory)
    config = LlamaConfig(
        vocab_size=len(tokenizer),
        hidden_size=64,
        intermediate_size=176,
        num_hidden_layers=2,
        num_attention_heads=4,
        attention_dropout=0.1,
        tie_word_embeddings=True,
        bos_token_id=None,
        eos_token_id=tokenizer.eos_token_id,
    )
    torch.manual_seed(0)
    LlamaForCausalLM(config).save_pretrained(directory)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    directory, rng = parser.parse_args().directory, random.Random(0)
    for index in range(8):
        sums = [generate_sums(rng) for _ in range(1000)]
        write_shard(directory / f"web/{index}.jsonl.zst", sums)
        stories = [generate_story(rng) for _ in range(200)]
        write_shard(directory / f"books/{index}.jsonl.gz", stories)
    texts = [generate(rng) for generate in (generate_sums, generate_story) * 200]
    write_shard(directory / "validation/0.jsonl.gz", texts)
    write_model(directory / "model", sums + stories)


if __name__ == "__main__":
    main()
