"""`load_best_model_at_end` without files, which a rank loses when it moves to another machine."""

import copy
import os
from typing import Any


class BestModel:
    """Created before Accelerate wraps the model.

    Attributes:
        module: A copy of the model, with the weights of the best checkpoint so far.
    """

    def __init__(self, trainer: Any) -> None:
        self._trainer = trainer
        self.module = copy.deepcopy(trainer.model)

    def record_checkpoint(self) -> None:
        """Call it after the Trainer has written a checkpoint."""
        trainer = self._trainer
        if trainer.state.best_global_step == (step := trainer.state.global_step):
            self.module.load_state_dict(trainer.model.state_dict())
            trainer.state.best_model_checkpoint = os.path.join(
                trainer.args.output_dir, f"checkpoint-{step}"
            )

    def load_weights(self) -> None:
        trainer = self._trainer
        trainer.model.load_state_dict(self.module.state_dict())
        if not os.path.isdir(trainer.state.best_model_checkpoint):
            trainer.state.best_model_checkpoint = None  # The Trainer would read that directory.
