"""The state of an IterableDataset that resumes at a record."""


class ResumableIndex:
    """A mixin for a dataset whose __iter__ yields from skip_records."""

    index = 0

    def skip_records(self, records):
        while self.index < len(records):
            self.index += 1
            yield records[self.index - 1]

    def set_epoch(self, epoch):
        self.index = 0

    def state_dict(self):
        return {"index": self.index}

    def load_state_dict(self, state):
        self.index = state["index"]
