"""Each step decodes one token. The state holds the model's key-value cache."""

import torch
import transformers
from project.regression import emit_values


@torch.no_grad()
def train(worker):
    transformers.set_seed(0)
    config = transformers.GPT2Config(vocab_size=32, n_positions=64, n_embd=8, n_layer=1, n_head=2)
    model = transformers.GPT2LMHeadModel(config).eval()
    state = {"tokens": torch.tensor([[1]]), "cache": None}
    for _ in worker.steps(state, range(36)):
        outputs = model(state["tokens"][:, -1:], past_key_values=state["cache"], use_cache=True)
        state["cache"] = outputs.past_key_values
        token = torch.multinomial(outputs.logits[:, -1].softmax(-1), 1)
        state["tokens"] = torch.cat([state["tokens"], token], dim=1)
        emit_values(worker, token.item(), outputs.logits.sum().item())
