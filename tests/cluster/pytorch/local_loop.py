"""Runs an adapter's steps in the test's own process, on one rank and without checkpoints."""

from stepmark.data.source import InputContext


class LocalLoop:
    """Replaces `open_loop`. Like a snapshot, each step's end calls the entries' `state_dict`."""

    def __init__(self, worker, state, source, options, framework_objects):
        self.step, self._state, self._source = 0, state, source
        source.open(InputContext(0, 1, None, lambda value: [value], lambda *_: None))
        source.start(0, None)

    def is_at_end(self):
        return self.step >= self._source.get_step_count()

    def begin_step(self):
        return self._source.fetch_batch()

    def end_step(self):
        self.step += 1
        for value in self._state.values():
            getattr(value, "state_dict", dict)()

    def close(self):
        self._source.close()
