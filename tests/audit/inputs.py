"""The shard files of a workload, and the loader that reads, mixes or packs them."""

import gzip
import io
import json
import sys
import tarfile
from functools import partial
from itertools import accumulate, pairwise

import stepmark
from tests.audit import computation
from tests.audit.scenario import EPOCH_COUNT, MIX_WEIGHTS, SEQUENCE_LENGTH

if sys.version_info >= (3, 14):
    from compression import zstd
else:
    from backports import zstd

DATASET_CLASS_NAMES = {
    "jsonl": "JsonlDataset",
    "tar": "TarDataset",
    "arrow": "ArrowDataset",
    "parquet": "ParquetDataset",
}
COMPRESSORS = {"": bytes, "gz": gzip.compress, "zst": zstd.compress}


def write_dataset(workload, directory):
    """The first number in a shard's name is the index of its dataset in a mix."""
    directory.mkdir()
    container, _, compression = workload.file_format.partition(".")
    for index, bounds in enumerate(pairwise(accumulate(workload.shard_sizes, initial=0))):
        records = [computation.create_record(workload, i) for i in range(*bounds)]
        dataset_index = int(bounds[0] >= workload.mixed_id_ranges[1].start)
        path = directory / f"shard-{dataset_index}-{index:02}.{workload.file_format}"
        path.write_bytes(COMPRESSORS[compression](_encode_shard(container, records)))


def _encode_shard(container, records):
    file = io.BytesIO()
    if container == "jsonl":
        file.writelines(f"{json.dumps(record)}\n".encode() for record in records)
    elif container == "tar":
        with tarfile.open(fileobj=file, mode="w") as archive:
            for record in records:
                data, member = json.dumps(record).encode(), tarfile.TarInfo(f"{record['id']}.json")
                member.size = len(data)
                archive.addfile(member, io.BytesIO(data))
    else:
        import pyarrow.parquet

        schema = pyarrow.schema({"id": "int64", "value": "float64", "text": "string"})
        writer_class = (
            pyarrow.ipc.new_file if container == "arrow" else pyarrow.parquet.ParquetWriter
        )
        with writer_class(file, schema) as writer:
            writer.write_table(pyarrow.Table.from_pylist(records, schema), 100)
    return file.getvalue()


def create_dataset(workload, directory, allow_s3=False):
    """Return the documents, before any packing."""
    url, options = directory / "data", None
    if allow_s3 and workload.uses_s3:
        url, options = json.loads((directory / "s3.json").read_text())
    dataset_class = getattr(stepmark, DATASET_CLASS_NAMES[workload.file_format.partition(".")[0]])
    if workload.composition == "single":
        return dataset_class(f"{url}/shard-*", storage_options=options)
    datasets = [dataset_class(f"{url}/shard-{i}-*", storage_options=options) for i in range(2)]
    return stepmark.MixedDataset(datasets, MIX_WEIGHTS)


def create_loader(workload, dataset, batch_size, max_steps=None):
    epochs = EPOCH_COUNT if workload.composition == "single" else None
    return stepmark.Loader(
        dataset, batch_size, workload.seed, epochs, shuffle_blocks=2, max_steps=max_steps
    )


def create_job_loader(workload, directory):
    dataset = create_dataset(workload, directory, allow_s3=True)
    if workload.composition == "packed":
        tokenize = partial(computation.tokenize_record, workload)
        dataset = stepmark.PackedDataset(
            dataset, SEQUENCE_LENGTH, lambda record: tokenize(_decode_record(record))
        )
    max_steps = None if workload.composition == "single" else workload.step_count
    return create_loader(workload, dataset, workload.batch_size, max_steps)


def list_records(workload, batch):
    """In a packed batch, each token becomes the record with that id."""
    if workload.composition == "packed":
        return [computation.create_record(workload, t) for t in batch.records.ravel().tolist()]
    return [_decode_record(record) for record in batch.records or ()]


def _decode_record(record):
    return json.loads(record["json"]) if "__key__" in record else record
