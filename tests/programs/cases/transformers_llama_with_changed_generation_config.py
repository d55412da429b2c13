"""A causal model accumulates gradients, and the loop lengthens the sample generated after it."""

import numpy as np
import torch
from project.regression import emit_values
from torchdata.stateful_dataloader import StatefulDataLoader
from transformers import LlamaConfig, LlamaForCausalLM, default_data_collator, get_scheduler

from stepmark.integrations.torch import TorchLoader


def train(worker):
    torch.manual_seed(0)
    config = LlamaConfig(
        vocab_size=32,
        hidden_size=8,
        intermediate_size=8,
        num_hidden_layers=1,
        num_attention_heads=2,
        eos_token_id=None,
    )
    model = LlamaForCausalLM(config)
    model.generation_config.max_new_tokens = 2
    optimizer = torch.optim.AdamW(model.parameters(), lr=0.01)
    scheduler = get_scheduler("linear", optimizer, num_warmup_steps=2, num_training_steps=16)
    records = [{"input_ids": row, "labels": row} for row in np.load("data/shard-0.npy")]
    loader = StatefulDataLoader(records, 2, shuffle=True, collate_fn=default_data_collator)
    state = {"model": model, "optimizer": optimizer, "scheduler": scheduler}
    for batch in worker.steps(state, TorchLoader(loader, epochs=3)):
        loss = model(**batch.records).loss
        loss.backward()
        if batch.step % 3 == 2:
            optimizer.step()
            scheduler.step()
            optimizer.zero_grad()
        if batch.step % 16 == 15:
            model.generation_config.max_new_tokens += 2
        emit_values(worker, batch.step, loss)
    np.save("result.npy", model.generate(torch.tensor([[1, 3]])))
