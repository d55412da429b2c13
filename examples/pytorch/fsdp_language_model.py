"""A Hugging Face causal language model under FSDP2, on a packed mix of compressed corpora.

python examples/pytorch/make_corpora.py data
stepmark run examples/pytorch/fsdp_language_model.py:train --workers 3 --dir runs/fsdp
stepmark export trained --weights model --dir runs/fsdp
"""

import argparse

import torch
from torch.distributed.fsdp import fully_shard
from transformers import AutoModelForCausalLM, AutoTokenizer, get_cosine_schedule_with_warmup
from transformers.modeling_layers import GradientCheckpointingLayer

import stepmark
from stepmark.integrations.torch import init_process_group


def parse_arguments():
    parser = argparse.ArgumentParser()
    parser.add_argument("--data", default="data")
    parser.add_argument("--model", default="data/model", help="a directory or a name on the Hub")
    parser.add_argument("--steps", type=int, default=200)
    parser.add_argument("--sequence-length", type=int, default=64)
    parser.add_argument("--global-batch-size", type=int, default=24)
    parser.add_argument("--microbatch-size", type=int, default=4)
    parser.add_argument("--learning-rate", type=float, default=2e-3)
    parser.add_argument("--evaluation-interval", type=int, default=20)
    return parser.parse_args()


def load_sharded_model(name):
    model = AutoModelForCausalLM.from_pretrained(name).train()
    for module in model.modules():
        if isinstance(module, GradientCheckpointingLayer):  # The base class of Transformer blocks.
            fully_shard(module)
    return fully_shard(model)


def create_loaders(args):
    tokenizer = AutoTokenizer.from_pretrained(args.model)

    def create_loader(dataset, step_count):
        packed = stepmark.PackedDataset(
            dataset,
            args.sequence_length,
            lambda record: tokenizer.encode(record["text"]),
            separator_token=tokenizer.eos_token_id,
        )
        return stepmark.Loader(
            packed, global_batch_size=args.global_batch_size, epochs=None, max_steps=step_count
        )

    web = stepmark.JsonlDataset(f"{args.data}/web/*.jsonl.zst")
    books = stepmark.JsonlDataset(f"{args.data}/books/*.jsonl.gz")
    mix = stepmark.MixedDataset([web, books], weights=[3, 1])
    validation = stepmark.JsonlDataset(f"{args.data}/validation/*.jsonl.gz")
    return create_loader(mix, args.steps), create_loader(validation, step_count=2)


def compute_loss(model, tokens):
    return model(tokens, labels=tokens, use_cache=False).loss


@torch.no_grad()
def evaluate_model(worker, model, loader):
    """Every rank takes part, because each forward pass gathers the shards."""
    model.eval()
    batches = loader.iterate_share(worker)
    losses = [compute_loss(model, torch.tensor(batch.records)).item() for batch in batches]
    model.train()
    return worker.all_reduce(sum(losses)) / (len(losses) * worker.world_size)


def train(worker):
    args = parse_arguments()
    init_process_group(worker)
    model = load_sharded_model(args.model)
    torch.manual_seed(worker.rank)  # Different dropout masks.
    optimizer = torch.optim.AdamW(model.parameters(), lr=args.learning_rate)
    scheduler = get_cosine_schedule_with_warmup(optimizer, args.steps // 10, args.steps)
    loader, validation_loader = create_loaders(args)
    state = {"model": model, "optimizer": optimizer, "scheduler": scheduler}

    for batch in worker.steps(state, loader):
        step_loss = 0.0
        microbatches = torch.tensor(batch.records).split(args.microbatch_size)
        for tokens in microbatches:
            model.set_requires_gradient_sync(tokens is microbatches[-1])
            loss = compute_loss(model, tokens) * len(tokens) / len(batch.records)
            loss.backward()
            step_loss += loss.item()
        torch.nn.utils.clip_grad_norm_(model.parameters(), 1.0)
        optimizer.step()
        scheduler.step()
        optimizer.zero_grad()

        line = f"step {batch.step} loss {worker.all_reduce(step_loss) / worker.world_size}"
        if (batch.step + 1) % args.evaluation_interval == 0:
            line += f" validation {evaluate_model(worker, model, validation_loader)}"
        if worker.rank == 0:
            worker.emit(f"{line}\n".encode())
