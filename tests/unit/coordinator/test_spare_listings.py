"""The leader has other machines list a dataset before the launch fixes its files."""

from types import SimpleNamespace

from stepmark.coordinator.scheduling.spare_listings import LISTING_TIMEOUTS, SpareListings
from stepmark.protocol.file_lists import FileListRequest, SpareListing
from stepmark.quorum.file_lists import ListingProbe, ListingTotals

RANKS, SPARE = (0, 1), 2


class Cluster:
    def __init__(self):
        self.agents = {
            index: SimpleNamespace(
                info=SimpleNamespace(machine=str(index)),
                file_list_requests=(),
                spare_listing=None,
                load_error="",
            )
            for index in (*RANKS, SPARE)
        }
        config, registry = SimpleNamespace(failure_timeout=1), SimpleNamespace(agents=self.agents)
        self.listings = SpareListings(
            SimpleNamespace(config=config, registry=registry, events=SimpleNamespace(generation=1))
        )

    def request_probe(self, rank, key, includes_ranks=False):
        probe = ListingProbe(key, (), "", includes_ranks)
        self.agents[rank].file_list_requests = (FileListRequest(key, probe=probe),)

    def answer_probes(self, index, file_count, names=b"", other_name=b""):
        totals = ListingTotals(file_count, 0, str(index), names, other_name)
        keys = [probe.key for probe in self.listings.select_probes(str(index))]
        self.agents[index].spare_listing = SpareListing(1, dict.fromkeys(keys, totals))

    def get_machines(self, now=0):
        self.listings.advance_probe(now, RANKS)
        return {key: [t.machine for t in totals] for key, totals in self.listings.results.items()}


def test_ranks_list_only_the_datasets_that_they_do_not_open_together():
    cluster = Cluster()
    cluster.request_probe(0, "all")
    cluster.request_probe(1, "alone", includes_ranks=True)
    assert cluster.get_machines() == {}
    for index, file_count in ((SPARE, 1), (1, 2)):
        cluster.answer_probes(index, file_count)
        assert cluster.get_machines() == {}
    cluster.answer_probes(0, 3)
    assert cluster.get_machines() == {"all": ["2"], "alone": ["0"]}


def test_result_has_two_listings_if_the_names_differ():
    cluster = Cluster()
    cluster.request_probe(0, "key", includes_ranks=True)
    cluster.get_machines()
    for index, names in enumerate([b"a", b"b", b"b"]):
        cluster.answer_probes(index, 3, names)
    assert cluster.get_machines() == {"key": ["2", "0"]}


def test_result_has_the_smallest_listing_if_only_that_has_another_name():
    cluster = Cluster()
    cluster.request_probe(0, "key", includes_ranks=True)
    cluster.get_machines()
    for index, other_name in enumerate([b"", b"", b"extra"]):
        cluster.answer_probes(index, 3 - index, bytes([index]), other_name)
    assert cluster.get_machines() == {"key": ["0", "1", "2"]}


def test_silent_agent_delays_only_the_first_dataset():
    cluster = Cluster()
    cluster.request_probe(0, "first")
    assert cluster.get_machines() == {}
    assert cluster.get_machines(LISTING_TIMEOUTS) == {"first": []}
    cluster.request_probe(0, "second")
    assert cluster.get_machines(LISTING_TIMEOUTS) == {"first": [], "second": []}
    cluster.agents[SPARE].spare_listing = SpareListing(1, {"first": ListingTotals()})
    cluster.request_probe(0, "third")
    assert "third" not in cluster.get_machines(LISTING_TIMEOUTS)
