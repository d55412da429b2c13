"""What a machine takes from the replies of other jobs, and what it passes on."""

import random

from stepmark.launch.succession import Succession
from stepmark.protocol.config import JobConfig
from stepmark.protocol.control import JobStatus, Referral, StatusRequest

OWN, LISTED, OTHER, LEADER = (("own", 1), ("listed", 1), ("other", 1), ("leader", 1))
TIMEOUT = 6.0


def create_succession(job_id):
    config = JobConfig(failure_timeout=TIMEOUT)
    return Succession(0.0, OWN, [LISTED], [OTHER], False, job_id, config, random.Random(0))


def create_status(job_id, *appointed):
    return JobStatus(
        state="running",
        has_quorum=True,
        job_id=job_id,
        coordinators=(LEADER,),
        appointed_coordinators=(LEADER, *appointed),
    )


def test_another_job_neither_appoints_a_machine_nor_is_passed_on():
    succession = create_succession(job_id=7)
    succession.observe_reply(1.0, OTHER, Referral((LEADER,), job_id=8))
    succession.observe_reply(1.0, OTHER, create_status(8, OWN))
    assert succession.list_coordinators() == []
    succession.observe_reply(1.0, LISTED, create_status(8, OWN))
    assert succession.list_coordinators() == [LEADER]  # That job reports the conflict.
    assert not succession.runs_coordinator
    assert succession.answer_request(1.0, StatusRequest()) == Referral((), job_id=7)


def test_machine_without_a_job_is_appointed_only_by_the_job_that_its_launcher_follows():
    succession = create_succession(job_id=0)
    succession.observe_reply(1.0, LISTED, create_status(8, OWN))
    assert (succession.job_id, succession.runs_coordinator) == (0, False)
    succession.observe_status(1.0, create_status(7, OWN))
    assert (succession.job_id, succession.runs_coordinator) == (7, True)


def test_referral_names_neither_a_silent_coordinator_nor_one_from_another_referral():
    succession = create_succession(job_id=7)
    succession.observe_status(1.0, create_status(7))
    assert succession.answer_request(TIMEOUT, StatusRequest()).coordinators == (LEADER,)
    succession.observe_reply(2 * TIMEOUT, OTHER, Referral((LEADER,), job_id=7))
    assert succession.answer_request(2 * TIMEOUT, StatusRequest()).coordinators == ()


def test_machine_sends_no_request_while_it_hears_a_leader():
    succession = create_succession(job_id=7)
    assert succession.advance_search(0.0) == {LISTED, OTHER}
    succession.observe_status(1.0, create_status(7))
    assert succession.advance_search(2.0) == set()
    assert succession.advance_search(4.0) == {LISTED, OTHER, LEADER}


def test_own_request_through_a_dns_name_gets_no_answer():
    succession = create_succession(job_id=7)
    assert succession.answer_request(0.0, succession.create_request()) is None


def test_empty_machine_introduces_the_machines_of_a_job_and_joins_only_that_of_its_join():
    succession = create_succession(job_id=0)
    succession.answer_request(1.0, StatusRequest(False, 7, LEADER, True))
    assert succession.answer_request(1.0, StatusRequest(False, 7, OTHER)) == Referral((LEADER,))
    assert succession.answer_request(1.0, StatusRequest(False, 8, OTHER)) == Referral(())
    assert succession.list_coordinators() == []
    digest = succession.create_request().join_digest
    succession.answer_request(1.0, StatusRequest(False, 7, LEADER, True, digest))
    assert succession.list_coordinators() == [LEADER]
