"""The weights that `load_best_model_at_end` loads are those of a best save, and no others."""

import copy
from types import SimpleNamespace
from unittest.mock import MagicMock, Mock

import pytest

from stepmark.errors import UsageError
from stepmark.export.weights_writer import export_weights
from stepmark.parts.layout import PartFooter, encode_footer
from stepmark.state import compute_state_digests
from stepmark.state.snapshot.final_weights import FinalSnapshot
from tests.unit.state.helpers import capture_state, restore_state, take_snapshot

torch = pytest.importorskip("torch")
best_model = pytest.importorskip("stepmark.integrations.transformers.best_model")


def create_trainer(directory, best_path=None):
    model = torch.nn.Sequential(
        torch.nn.Linear(2, 2), torch.nn.BatchNorm1d(2), torch.nn.Linear(2, 2)
    )
    model[2].weight = model[0].weight
    state = SimpleNamespace(best_model_checkpoint=best_path, best_global_step=3, global_step=3)
    return SimpleNamespace(model=model, state=state, args=SimpleNamespace(output_dir=directory))


def export_snapshot(snapshot, directory, key):
    reader = MagicMock(list_ranks=lambda rank: [rank])
    footer = encode_footer(PartFooter(0, 3, len(snapshot), 0, 0, 0))
    reader.read_part.return_value = memoryview(bytes(snapshot) + footer)
    export_weights(reader, str(directory), key, 0, overwrite=False)


def test_export_before_the_first_best_save_fails(tmp_path):
    trainer = create_trainer(tmp_path)
    state = {"model": trainer.model, "best_model": best_model.BestModel(trainer, Mock()).module}
    with pytest.raises(UsageError, match=r"'best_model' has no weights .* at \['model'\]"):
        export_snapshot(take_snapshot(state), tmp_path / "export", "best_model")


def test_option_that_a_resume_turns_on_needs_the_trainers_files(tmp_path):
    trainer, load_from_files = create_trainer(tmp_path, tmp_path / "checkpoint-3"), Mock()
    best = best_model.BestModel(trainer, load_from_files)
    with pytest.raises(UsageError, match="checkpoint-3 does not exist"):
        best.check_availability()
    (tmp_path / "checkpoint-3").mkdir()
    best.check_availability()
    best.load_weights()
    load_from_files.assert_called_once()


def test_whole_copy_of_release_0_5_0_is_restored_and_refilled_with_its_digests(tmp_path):
    trainer = create_trainer(tmp_path)
    released, best = copy.deepcopy(trainer.model), best_model.BestModel(trainer, Mock())
    restore_state({"best": best.module}, take_snapshot({"best": released}), 1)
    trainer.model[0].weight.data += 1
    released.load_state_dict(trainer.model.state_dict())
    best.record_checkpoint()
    assert compute_state_digests(best.module) == compute_state_digests(released)


def test_export_fails_if_the_end_hooks_leave_weights_that_cannot_be_saved(tmp_path):
    state = {"model": torch.nn.Linear(2, 2)}
    final = FinalSnapshot(capture_state(state), lambda: state, 1)
    state["model"].state_dict = lambda **_: {"packed": object()}
    final.add_changed_weights()
    final.write_into(buffer := memoryview(bytearray(final.size_bytes)), 1)
    with pytest.raises(UsageError, match="as the framework's end hooks have left it"):
        export_snapshot(buffer, tmp_path / "export", "model")
