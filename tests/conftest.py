import gc
import multiprocessing
import os
import signal
from contextlib import suppress

import pytest

pytest.register_assert_rewrite("tests.cluster.harness")

from tests import cpu_admission, fast_tier  # noqa: E402
from tests.cluster.harness import Cluster  # noqa: E402
from tests.s3_server import s3_server as s3_server  # noqa: E402

GROUPED_FIXTURES = ("s3_server", "local_run")
"""One xdist worker runs all tests that use one of these, because their setup takes 10 to 20 s."""
RUN_ORDER = (
    "audit",
    "s3_server",
    "pytorch",
    "programs",
    "acceptance",
    "faults",
    "cluster",
    "fixtures",
    "simulation",
)
"""Directories and fixtures with long tests or groups. Short tests last let workers end together."""
MAX_UNFROZEN_OBJECTS = 10_000
MAX_RETAINED_FILE_BYTES = 64 << 10
HAS_FAILED = pytest.StashKey[bool]()


def pytest_addoption(parser):
    parser.addoption("--fast", action="store_true", help="run the cross-section of fast_tier.py")
    parser.addoption("--expensive", action="store_true", help="also run the tests that CI omits")


def pytest_ignore_collect(collection_path, config):
    if config.getoption("fast") and collection_path.name.startswith("test_"):
        return not fast_tier.includes_file(collection_path) or None


def pytest_sessionstart():
    gc.set_threshold(50_000)  # The default of 700 allocations slows imports and the simulation.
    # On a loaded machine, OpenMP's spinning threads make a small scikit-learn fit take minutes.
    os.environ["OMP_WAIT_POLICY"] = "PASSIVE"
    # By default, each import of NumPy or SciPy lets one thread for each core spin for 0.1 s.
    os.environ["OPENBLAS_THREAD_TIMEOUT"] = "4"
    # A shell starts a background job with SIGINT ignored, which the Ctrl-C tests' processes
    # would inherit.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    # The default before Python 3.14. Loaders in the test process use lambdas, which do not pickle.
    multiprocessing.set_start_method("fork", force=True)


def get_run_order(item):
    directories = item.path.relative_to(item.config.rootpath).parts
    names = {"s3_server"}.intersection(item.fixturenames) or directories
    return next((index for index, name in enumerate(RUN_ORDER) if name in names), len(RUN_ORDER))


@pytest.hookimpl(tryfirst=True)  # Before xdist reads the markers.
def pytest_collection_modifyitems(config, items):
    if config.getoption("fast"):
        items[:] = fast_tier.select_items(items)
    for item in items:
        if item.get_closest_marker("expensive") and not config.getoption("expensive"):
            item.add_marker(pytest.mark.skip("runs only with --expensive"))
        for name in set(GROUPED_FIXTURES).intersection(item.fixturenames):
            item.add_marker(pytest.mark.xdist_group(name))
    items.sort(key=get_run_order)


def pytest_collection_finish():
    """Later collections need not visit imported modules, such as PyTorch."""
    gc.freeze()


@pytest.hookimpl(wrapper=True, tryfirst=True)  # Before pytest-timeout starts its timer.
def pytest_runtest_protocol(item):
    if cpu_admission.is_delayed(item):
        cpu_admission.wait_for_idle_core()
    result = yield
    # Leave the next test no finalizers to run, and few objects for Worker.steps to scan.
    gc.collect()
    if len(gc.get_objects()) > MAX_UNFROZEN_OBJECTS:  # Such as a library that a test has imported.
        gc.freeze()
    return result


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport(item, call):
    report = yield
    item.stash[HAS_FAILED] = report.failed or item.stash.get(HAS_FAILED, False)
    if call.when == "teardown" and not item.stash[HAS_FAILED] and "tmp_path" in item.funcargs:
        delete_large_files(item.funcargs["tmp_path"])
    return report


def delete_large_files(directory):
    """The tests write over 40 GB in CI.

    With pytest's tmp_path_retention_policy, the next test would reuse the path, and modules that
    this process has imported from it would lose their files.
    """
    for parent, _, names in os.walk(directory):
        for path in (os.path.join(parent, name) for name in names):
            with suppress(OSError):  # A thread or process of the test may still be exiting.
                if os.lstat(path).st_size > MAX_RETAINED_FILE_BYTES:
                    os.unlink(path)


@pytest.fixture
def create_cluster(tmp_path):
    """Return a function that makes a Cluster. Its processes are killed after the test."""
    clusters = []

    def create_named_cluster(name="run"):
        clusters.append(Cluster(tmp_path / name))
        return clusters[-1]

    yield create_named_cluster
    for cluster in clusters:
        cluster.kill()


@pytest.fixture
def cluster(create_cluster):
    return create_cluster()
