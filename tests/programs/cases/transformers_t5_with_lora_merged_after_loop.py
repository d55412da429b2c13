"""LoRA through parametrizations of a frozen T5. Only the adapters are in the state."""

import torch
from project.regression import emit_values
from torch import nn
from torch.nn.utils import parametrize
from transformers import T5Config, T5ForConditionalGeneration
from transformers.optimization import Adafactor, AdafactorSchedule

import stepmark


class LowRankUpdate(nn.Module):
    def __init__(self, row_count, column_count):
        super().__init__()
        self.down = nn.Parameter(torch.randn(2, column_count))
        self.up = nn.Parameter(torch.zeros(row_count, 2))

    def forward(self, weight):
        return weight + self.up @ self.down


def train(worker):
    torch.manual_seed(0)
    sizes = {"d_model": 8, "d_kv": 4, "d_ff": 8, "num_layers": 1, "num_heads": 2}
    model = T5ForConditionalGeneration(T5Config(vocab_size=32, decoder_start_token_id=0, **sizes))
    model.requires_grad_(False)
    layers = [layer for name, layer in model.named_modules() if name.endswith((".q", ".v"))]
    for layer in layers:
        parametrize.register_parametrization(layer, "weight", LowRankUpdate(*layer.weight.shape))
    adapters = {name: value for name, value in model.named_parameters() if value.requires_grad}
    optimizer = Adafactor(adapters.values())
    scheduler = AdafactorSchedule(optimizer)
    state = {"adapters": adapters, "optimizer": optimizer, "scheduler": scheduler}
    loader = stepmark.Loader(stepmark.NpyDataset("data/*.npy"), batch_size=4)
    for batch in worker.steps(state, loader):
        tokens = torch.tensor(batch.records)
        outputs = model(input_ids=tokens, labels=tokens.flip(1))
        outputs.loss.backward()
        optimizer.step()
        scheduler.step()
        optimizer.zero_grad()
        emit_values(worker, batch.step, outputs.loss)
    for layer in layers:
        parametrize.remove_parametrizations(layer, "weight")
    torch.cat([layer.weight for layer in layers]).detach().numpy().tofile("result.bin")
