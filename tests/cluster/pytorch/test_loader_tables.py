"""TorchLoader's resume compares every row of its dataset's tables and lists of paths."""

from pathlib import Path

import numpy as np
import pytest

pytest.importorskip("torchdata")
pytest.importorskip("webdataset")
datasets, pandas, pyarrow = map(pytest.importorskip, ("datasets", "pandas", "pyarrow"))

from stepmark.errors import MismatchError  # noqa: E402
from tests.cluster.pytorch.loader_runs import Run, take_snapshot_at  # noqa: E402
from tests.cluster.pytorch.test_loader_records import EDITED_IDS, IDS, Records  # noqa: E402


def map_dataset(paths):
    directory = Path(paths[0]).parent
    datasets.Dataset.from_dict({"path": paths}).save_to_disk(directory, num_shards=2)
    return datasets.load_from_disk(directory)


TABLES = {
    "strings": list,
    "paths": lambda paths: tuple(map(Path, paths)),
    "shards": lambda paths: paths[-2:],
    "samples": lambda paths: [(path, "/masks/0.png", 0) for path in paths],
    "dicts": lambda paths: [{"frames": [path], "label": 0} for path in paths],
    "array": np.array,
    "series": pandas.Series,
    "values": lambda paths: pandas.Series(paths).values,
    "frame": lambda paths: pandas.DataFrame({"path": paths, "label": 0}),
    "frame_values": lambda paths: pandas.DataFrame({"label": 0, "path": paths}).values,
    "numbers": lambda paths: pandas.DataFrame({"id": [int(Path(path).stem) for path in paths]}),
    "index": lambda paths: pandas.DataFrame({"label": 0}, index=paths),
    "polars": lambda paths: pytest.importorskip("polars").DataFrame({"path": paths}),
    "arrow": lambda paths: pyarrow.table({"image": [{"path": path} for path in paths]}),
    "hugging_face": lambda paths: datasets.Dataset.from_dict({"path": paths}),
    "hugging_face_list": lambda paths: [datasets.Dataset.from_dict({"path": paths})],
    "hugging_face_mapped": map_dataset,
}


@pytest.mark.parametrize("kind", TABLES)
def test_last_rows_are_compared_without_their_directory(kind, tmp_path):
    def create_options(ids, directory):
        paths = [f"{tmp_path}/{directory}/{index}.png" for index in ids]
        return {"dataset": Records(IDS, table=TABLES[kind](paths))}

    prefix = range(100, 5000)  # The last rows are in a second slice.
    snapshot = take_snapshot_at(create_options([*prefix, *IDS], "first"), 5)
    run = Run(create_options([*prefix, *IDS], "moved/files"), 5, snapshot)
    assert run.read_until(6)[0][0] == [10, 11]
    edited = create_options([*prefix, *EDITED_IDS], "edited")
    with pytest.raises(MismatchError, match=r"dataset\.table.*--allow-change dataset"):
        Run(edited, 6, run.snapshot)
    for remedy in ({"is_input_changed": True}, {"process_local": ["dataset.table"]}):
        assert Run(edited, 6, run.snapshot, **remedy).read_until(7)[0][0] == [12, 13]


def collate_rows(rows):
    return [row["id"] for row in rows]


@pytest.mark.parametrize("num_workers", [0, 1])
@pytest.mark.parametrize("field", ["_data", "_indices"])
def test_hugging_face_dataset_is_compared(field, num_workers):
    def create_options(ids):
        dataset = datasets.Dataset.from_dict({"id": ids if field == "_data" else IDS})
        dataset = dataset.select([1, 0, *ids[2:]]) if field == "_indices" else dataset
        return {"dataset": dataset, "collate_fn": collate_rows, "num_workers": num_workers}

    snapshot = take_snapshot_at(create_options(IDS), 5)
    assert Run(create_options(IDS), 5, snapshot).read_until(25)[-1][0] == [48, 49]
    with pytest.raises(MismatchError, match=rf"process_local=\['dataset.{field}'\]"):
        Run(create_options(EDITED_IDS), 5, snapshot)
    run = Run(create_options(EDITED_IDS), 5, snapshot, process_local=[f"dataset.{field}"])
    assert run.read_until(25)[-1][0] == [49, 48]


class FrameRecords(Records):
    def __getitem__(self, index):
        return int(self.values.iloc[index]["id"] + self.values["id"][index]) // 2


@pytest.mark.parametrize("num_workers", [0, 1])
def test_frame_is_still_compared_after_reads_have_filled_its_caches(num_workers):
    def create_options(ids):
        return {"dataset": FrameRecords(pandas.DataFrame({"id": ids})), "num_workers": num_workers}

    snapshot = take_snapshot_at(create_options(IDS), 5)
    assert Run(create_options(IDS), 5, snapshot).read_until(25)[-1][0] == [48, 49]
    with pytest.raises(MismatchError, match=r"dataset\.values"):
        Run(create_options(EDITED_IDS), 5, snapshot)


def test_digest_of_a_nullable_column_does_not_refuse_a_stored_job(monkeypatch):
    """Release 0.4.0 digested no table, so its first read filled the caches of the dtype."""

    def create_options():
        frame = pandas.DataFrame({"id": IDS, "label": pandas.array([None, *IDS[1:]], "Int64")})
        # Frames may share an instance of this dtype.
        vars(frame.dtypes["label"]).pop("_cache", None)
        return {"dataset": FrameRecords(frame)}

    with monkeypatch.context() as patch:
        patch.setattr("stepmark.integrations.torch.record_variables._find_tables", lambda _: {})
        snapshot = take_snapshot_at(create_options(), 15)
    assert Run(create_options(), 15, snapshot).read_until(25)[-1][0] == [48, 49]
