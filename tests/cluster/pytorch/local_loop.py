"""Runs an adapter's steps in the test's own process, on one rank and without checkpoints."""

from stepmark.data.source import InputContext


class LocalLoop:
    """Replaces `open_loop`. Like a snapshot, each step's end calls the entries' `state_dict`."""

    def __init__(self, worker, state, source, options, framework_objects):
        self.step, self._state, self._source = 0, state, source
        self.in_step = self.is_frozen = False
        source.open(InputContext(0, 1, None, lambda value: [value], lambda *_: None))
        source.start(0, None)

    def is_at_end(self):
        return self.step >= self._source.get_step_count()

    def begin_step(self):
        self.in_step = True
        return self._source.fetch_batch()

    def update_step_count(self):
        pass

    def freeze_state(self, get_modules):
        pass

    def end_step(self):
        self.step, self.in_step = self.step + 1, False
        for value in self._state.values():
            getattr(value, "state_dict", dict)()

    def close(self):
        self._source.close()
