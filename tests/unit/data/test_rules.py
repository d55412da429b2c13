"""A job keeps the version of the input rules with which it began."""

import pytest

from stepmark.data import rules
from stepmark.errors import MismatchError


@pytest.fixture(autouse=True)
def isolate_rules(monkeypatch):
    monkeypatch.setattr(rules, "applied_rules", {})
    monkeypatch.setenv(rules.RULES_VERSION_VARIABLE, str(rules.LATEST_RULES_VERSION))


@pytest.mark.parametrize("saved", [{}, {"rules_version": "2"}, {"rules_version": "3"}])
def test_resume_has_the_saved_fingerprint_entry(saved):
    rules.select_rules_version(saved)
    assert rules.describe_rules_version() == saved


def test_new_job_has_the_latest_version(monkeypatch):
    monkeypatch.setenv(rules.RULES_VERSION_VARIABLE, "1")
    rules.select_rules_version(None)
    assert rules.get_rules_version() == rules.LATEST_RULES_VERSION


def test_earlier_version_logs_a_defect_once(tmp_path, caplog):
    rules.select_rules_version({})
    assert not rules.apply_rule(2, f"{tmp_path} is omitted")
    assert not rules.apply_rule(2, f"{tmp_path} is omitted")
    assert caplog.text.count(f"{tmp_path} is omitted") == 1


def test_module_level_result_of_another_version_is_refused():
    assert rules.apply_rule(2, "'a' is omitted")
    rules.select_rules_version({"rules_version": "2"})
    with pytest.raises(MismatchError, match=r"'a' is omitted\. Set STEPMARK_RULES_VERSION=1"):
        rules.select_rules_version({})


def test_later_version_is_refused():
    with pytest.raises(MismatchError, match="rules_version '99'; this release supports 1 to"):
        rules.select_rules_version({"rules_version": "99"})
