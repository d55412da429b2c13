"""Deterministic loaders, most of them with a missing or incomplete state_dict."""

import itertools
import random
import time

import datasets
import numpy as np
import torch
import webdataset
from torch.utils import data
from torchdata.stateful_dataloader.sampler import StatefulDistributedSampler

from tests.cluster.pytorch.resumable_index import ResumableIndex

RECORD_COUNT = 46
RECORDS = list(range(RECORD_COUNT))


def get_share():
    """Loader process 0 runs out long before process 1."""
    info = data.get_worker_info()
    return [RECORDS[:6], RECORDS[6:]][info.id] if info else RECORDS[:]


class Stateless(data.IterableDataset):
    def __iter__(self):
        yield from get_share()


class Resumable(ResumableIndex, data.IterableDataset):
    def __iter__(self):
        yield from self.skip_records(get_share())


class PendingOffset(Resumable):
    """Applies a loaded offset only when it is first read."""

    start_index = 0

    def load_state_dict(self, state):
        self.start_index = state["index"]

    def __iter__(self):
        start_index, self.start_index = self.start_index, 0
        self.index = start_index
        for self.index, record in enumerate(get_share()[start_index:], start_index + 1):
            yield record


class ResetAtEnd(Resumable):
    def __iter__(self):
        yield from self.skip_records(get_share())
        self.index = 0


class LocalGenerator(Resumable):
    """A seek loses the generator, whose draws matter only for the last record."""

    def __iter__(self):
        generator = random.Random(0)
        for record in self.skip_records(get_share()):
            yield record + generator.random() * (record == RECORDS[-1])


class LocalCounter(Resumable):
    """A seek gives the right records, and then too many."""

    def __iter__(self):
        for _ in range(len(get_share())):
            self.index += 1
            yield get_share()[0] + self.index - 1


class LocalBuckets(Resumable):
    """A seek loses the first record, which waits in a rarely used bucket."""

    def __iter__(self):
        buckets = {}
        for record in self.skip_records(get_share()):
            buckets.setdefault(record in (0, 6), []).append({"id": record})
            yield from buckets.pop(False, [])
        yield from buckets.pop(True, [])


class EpochCounter(Resumable):
    """Later epochs differ only in their last record."""

    epoch_count = 0

    def set_epoch(self, epoch):
        self.index, self.epoch_count = 0, self.epoch_count + 1

    def __iter__(self):
        for record in self.skip_records(get_share()):
            yield record + self.epoch_count / 10 * (record == RECORDS[-1])


class SavedGlobalGenerator(Resumable):
    def __iter__(self):
        return (record + random.random() for record in self.skip_records(get_share()))

    def state_dict(self):
        return {"index": self.index, "random": random.getstate()}

    def load_state_dict(self, state):
        self.index = state["index"]
        random.setstate(state["random"])


class FailingSeek(Resumable):
    def load_state_dict(self, state):
        self.set_epoch = None
        raise NotImplementedError


class Timed(Resumable):
    def __iter__(self):
        for record in self.skip_records(get_share()):
            self.read_time = time.perf_counter()
            yield record


class OpenFile(Resumable):
    """Reads on in one file through all epochs, and saves no file offset."""

    def __init__(self, directory):
        path = directory / "records"
        path.write_bytes(bytes(RECORDS + RECORDS[::-1] + RECORDS))
        self.file = path.open("rb", buffering=0)

    def __iter__(self):
        return (self.file.read(1)[0] for _ in self.skip_records(RECORDS))


class Augmented(data.Dataset):
    def __init__(self, augment):
        self.augment = augment

    def __len__(self):
        return RECORD_COUNT

    def __getitem__(self, index):
        return index + self.augment(index)


def create_rare_noise():
    generator = np.random.default_rng(0)
    return Augmented(lambda index: generator.random() * (index == RECORDS[-1]))


class ReshufflingSampler(ResumableIndex, data.Sampler):
    """Saves its order and not its generator, so a seek is right until the epoch ends."""

    def __init__(self):
        self.generator = random.Random(0)

    def __len__(self):
        return RECORD_COUNT

    def set_epoch(self, epoch):
        self.index, self.order = 0, self.generator.sample(RECORDS, RECORD_COUNT)

    def __iter__(self):
        yield from self.skip_records(self.order)

    def state_dict(self):
        return {"index": self.index, "order": self.order}

    def load_state_dict(self, state):
        vars(self).update(state)


class UnsizedSampler(data.Sampler):
    def __iter__(self):
        return iter(random.sample(RECORDS, RECORD_COUNT))


class Endless(data.IterableDataset):
    """Continues in the next epoch, and reuses its buffer."""

    def __init__(self):
        self.counter = itertools.count()

    def __iter__(self):
        buffer = torch.zeros(1)
        return (buffer.fill_(number) for number in self.counter)


def create_hugging_face_stream():
    return datasets.Dataset.from_dict({"id": RECORDS}).to_iterable_dataset(num_shards=4)


def create_web_dataset(directory):
    paths = [directory / f"{index}.tar" for index in range(4)]
    for index, path in enumerate(paths):
        with webdataset.TarWriter(str(path)) as writer:
            for record in RECORDS[index::4]:
                writer.write({"__key__": str(record), "id": record})
    urls = list(map(str, paths))
    dataset = webdataset.WebDataset(urls, shardshuffle=4, detshuffle=True, seed=1)
    return dataset.compose(webdataset.detshuffle(10, 5)).decode()


def collate_ids(records):
    return [record["id"] if isinstance(record, dict) else record for record in records]


# Each function takes a temporary directory and returns options of StatefulDataLoader.
SEEKABLE_KINDS = {
    "shuffle": lambda _: {"dataset": RECORDS, "shuffle": True},
    "random_sampler": lambda _: {"dataset": RECORDS, "sampler": data.RandomSampler(RECORDS)},
    "distributed": lambda _: {
        "dataset": RECORDS,
        "sampler": StatefulDistributedSampler(RECORDS, 1, 0),
    },
    "global_noise": lambda _: {
        "dataset": Augmented(lambda _: random.random() * np.random.rand() * torch.rand(()).item())
    },
    "resumable": lambda _: {"dataset": Resumable()},
    "saved_global_generator": lambda _: {"dataset": SavedGlobalGenerator()},
    "hugging_face": lambda _: {"dataset": create_hugging_face_stream().map(dict)},
}
KINDS = SEEKABLE_KINDS | {
    "stateless": lambda _: {"dataset": Stateless()},
    "pending_offset": lambda _: {"dataset": PendingOffset()},
    "reset_at_end": lambda _: {"dataset": ResetAtEnd()},
    "local_generator": lambda _: {"dataset": LocalGenerator()},
    "local_counter": lambda _: {"dataset": LocalCounter()},
    "local_buckets": lambda _: {"dataset": LocalBuckets()},
    "epoch_counter": lambda _: {"dataset": EpochCounter()},
    "failing_seek": lambda _: {"dataset": FailingSeek()},
    "timed": lambda _: {"dataset": Timed()},
    "open_file": lambda directory: {"dataset": OpenFile(directory), "num_workers": 0},
    "rare_noise": lambda _: {"dataset": create_rare_noise()},
    "reshuffling_sampler": lambda _: {"dataset": RECORDS, "sampler": ReshufflingSampler()},
    "unsized_sampler": lambda _: {"dataset": RECORDS, "sampler": UnsizedSampler()},
    "hugging_face_shuffle": lambda _: {
        "dataset": create_hugging_face_stream().shuffle(seed=1, buffer_size=10)
    },
    "web_dataset": lambda directory: {"dataset": create_web_dataset(directory)},
}
