"""A key path has no limit on the digits of an integer."""

import sys
from functools import partial

import numpy as np
import pytest

from stepmark.state import compute_state_digests
from tests.unit.state.helpers import check_job


@pytest.mark.parametrize("entry_count", [1, 2000])
@pytest.mark.parametrize("is_tuple", [False, True])
def test_long_integer_key_is_saved(is_tuple, entry_count, request):
    request.addfinalizer(partial(sys.set_int_max_str_digits, sys.get_int_max_str_digits()))
    sys.set_int_max_str_digits(4300)  # A library may have changed this default.

    def run_job(worker):
        key = (10**5000, 1) if is_tuple else 10**5000
        state = dict.fromkeys(range(entry_count)) | {key: (total := np.zeros(1))}
        for _ in worker.steps(state):
            total += 1
        return compute_state_digests(state)

    check_job(run_job, step_count=2)
