"""Direct preference optimization. The reference model is mixed with the policy every 120 steps."""

# changed_names = ["reference"]

import copy

import torch
import transformers
from project.regression import emit_values
from torch.nn import functional


def compute_margin(model, tokens):
    scores = model(tokens).logits[:, :-1].log_softmax(-1).gather(2, tokens[:, 1:, None]).sum((1, 2))
    return scores[0] - scores[1]


def train(worker):
    transformers.set_seed(0)
    config = transformers.GPT2Config(vocab_size=32, n_positions=8, n_embd=8, n_layer=1, n_head=2)
    policy = transformers.GPT2LMHeadModel(config)
    reference = copy.deepcopy(policy).eval().requires_grad_(False)
    optimizer = transformers.Adafactor(policy.parameters())
    for step in worker.steps({"policy": policy, "optimizer": optimizer}, range(130)):
        tokens = torch.randint(32, (2, 8))
        loss = -functional.logsigmoid(
            0.1 * (compute_margin(policy, tokens) - compute_margin(reference, tokens))
        )
        loss.backward()
        optimizer.step()
        policy.zero_grad()
        if step % 120 == 3:
            for target, source in zip(reference.parameters(), policy.parameters(), strict=True):
                target.data = 0.4 * target.data + 0.6 * source.data
        emit_values(worker, loss.item())
