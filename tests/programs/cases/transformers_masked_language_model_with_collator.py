"""Masked language modelling with a fast tokenizer, a seeded collator and periodic evaluation."""

# refusal_names = ["collate_fn.generator"]

import datasets
import torch
import transformers
from project.regression import emit_values
from tokenizers import Tokenizer, models, pre_tokenizers
from torch.utils.data import DataLoader
from torchdata.stateful_dataloader import StatefulDataLoader

from stepmark.integrations.torch import TorchLoader


def train(worker):
    transformers.set_seed(0)
    texts = datasets.Dataset.from_file("data/shard-0.arrow")["text"][:]
    words = ["[PAD]", "[UNK]", "[MASK]", *sorted(set(" ".join(texts).split()))]
    backend = Tokenizer(models.WordLevel({word: i for i, word in enumerate(words)}, "[UNK]"))
    backend.pre_tokenizer = pre_tokenizers.Whitespace()
    tokenizer = transformers.PreTrainedTokenizerFast(
        tokenizer_object=backend, pad_token="[PAD]", unk_token="[UNK]", mask_token="[MASK]"
    )
    dataset = datasets.Dataset.from_dict(dict(tokenizer(texts)))
    collator = transformers.DataCollatorForLanguageModeling(tokenizer, mlm_probability=0.7, seed=1)
    loader = StatefulDataLoader(dataset, batch_size=2, shuffle=True, collate_fn=collator)
    validation_loader = DataLoader(dataset.select(range(4)), batch_size=4, collate_fn=collator)
    sizes = {"hidden_size": 8, "intermediate_size": 8, "num_attention_heads": 2}
    config = transformers.BertConfig(vocab_size=len(words), num_hidden_layers=1, **sizes)
    model = transformers.BertForMaskedLM(config)
    optimizer = torch.optim.AdamW(model.parameters(), lr=0.01)
    scheduler = transformers.get_scheduler("linear", optimizer, 4, 32)
    state = {"model": model, "optimizer": optimizer, "scheduler": scheduler}
    for batch in worker.steps(state, TorchLoader(loader, epochs=2)):
        model.train()
        loss = model(**batch.records).loss
        loss.backward()
        optimizer.step()
        scheduler.step()
        optimizer.zero_grad()
        emit_values(worker, batch.step, loss)
        if batch.step % 10 == 9:
            model.eval()
            with torch.no_grad():
                emit_values(worker, *[model(**inputs).loss for inputs in validation_loader])
