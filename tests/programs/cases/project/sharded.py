"""The classifier under FSDP2."""

import torch
from torch import nn
from torch.distributed.fsdp import fully_shard

from project.classifier import create_model


def create_sharded_model(worker, **options):
    """The last layer has 2 rows, so with 3 ranks one shard is empty. The root holds that layer."""
    model = create_model()
    fully_shard(model[0], **options)
    torch.manual_seed(1 + worker.rank)
    return fully_shard(nn.Sequential(nn.BatchNorm1d(4), model), **options)


def draw_records():
    inputs = torch.randn(6, 4)
    return inputs, (inputs.sum(1) > 0).long()
