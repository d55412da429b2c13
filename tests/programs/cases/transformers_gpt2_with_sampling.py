"""GPT-2 with tied weights, dropout and a warmup schedule samples a text every 10 steps."""

import torch
from project.regression import emit_values
from transformers import GPT2Config, GPT2LMHeadModel, get_linear_schedule_with_warmup

import stepmark


def train(worker):
    torch.manual_seed(0)
    config = GPT2Config(
        vocab_size=32, n_positions=16, n_embd=8, n_layer=1, n_head=2, bos_token_id=0, eos_token_id=0
    )
    model = GPT2LMHeadModel(config)
    optimizer = torch.optim.AdamW(model.parameters(), lr=0.01)
    scheduler = get_linear_schedule_with_warmup(optimizer, 8, 32)
    state = {"model": model, "optimizer": optimizer, "scheduler": scheduler}
    for batch in worker.steps(state, stepmark.Loader(stepmark.NpyDataset("data/*.npy"), 4)):
        tokens = torch.tensor(batch.records)
        outputs = model(tokens, labels=tokens)
        outputs.loss.backward()
        optimizer.step()
        scheduler.step()
        optimizer.zero_grad()
        emit_values(worker, batch.step, outputs.loss)
        if batch.step % 10 == 9:
            emit_values(worker, model.eval().generate(tokens[:1], max_new_tokens=4, do_sample=True))
            model.train()
