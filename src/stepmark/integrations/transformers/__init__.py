"""Hugging Face's `Trainer` in a Stepmark job. docs/transformers.md describes its use."""

from stepmark.integrations.torch import init_process_group
from stepmark.integrations.transformers.adapter import attach_trainer

__all__ = ["attach_trainer", "init_process_group"]
