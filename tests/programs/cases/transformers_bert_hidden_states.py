"""BERT with gradient checkpointing returns its hidden states in some steps."""

import torch
from project.regression import emit_values
from transformers import BertConfig, BertForSequenceClassification, set_seed

import stepmark


def train(worker):
    set_seed(0)
    config = BertConfig(
        vocab_size=32,
        hidden_size=8,
        num_hidden_layers=1,
        num_attention_heads=2,
        intermediate_size=8,
    )
    model = BertForSequenceClassification(config)
    model.gradient_checkpointing_enable()
    optimizer = torch.optim.AdamW(model.parameters(), lr=0.01)
    state = {"model": model, "optimizer": optimizer}
    for batch in worker.steps(state, stepmark.Loader(stepmark.NpyDataset("data/*.npy"), 4)):
        tokens = torch.tensor(batch.records)
        outputs = model(tokens, labels=tokens[:, 0] % 2, output_hidden_states=batch.step % 8 == 7)
        outputs.loss.backward()
        optimizer.step()
        optimizer.zero_grad()
        emit_values(
            worker, batch.step, outputs.loss, *(h.norm() for h in outputs.hidden_states or ())
        )
