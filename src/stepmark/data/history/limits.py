"""What an input history cannot tell."""

from itertools import pairwise

from stepmark.data.history.replay import ReplayedPeriod, describe_missing_history
from stepmark.data.order.packing import PackedSource


def describe_audit_limits(periods: list[ReplayedPeriod]) -> list[str]:
    limits = _describe_missing_steps(periods) + _describe_malformed(periods)
    for previous, current in pairwise(period.period for period in periods):
        saved = current.saved_position
        is_continued = saved.offset and saved.restart_count == current.position.restart_count
        if is_continued and previous.settings.dataset != current.settings.dataset:
            limits.append(
                f"the dataset changed within an epoch at step {current.step}, so each id counts "
                "once, but a record that moved to another id may be skipped or repeated"
            )
    if any(period.has_packing for period in periods):
        limits.append(
            "the tokens of packed documents are not stored, so neither are the documents without "
            "any, nor the tokens that drop_remainder omits"
        )
    return limits


def describe_record_limits(periods: list[ReplayedPeriod], is_by_id: bool) -> list[str]:
    limits = (_describe_missing_steps(periods) if is_by_id else []) + _describe_malformed(periods)
    packed = [isinstance(period.source, PackedSource) for period in periods if period.has_packing]
    if packed and not is_by_id:
        limits.append(
            "the documents of a packed sequence depend on tokenize, so only the ids of sequences "
            "are listed. A stream that has run out of documents had no sequence."
        )
    if is_by_id and any(packed):
        limits.append(
            "the steps of a packed document depend on tokenize, so they are bounded by the "
            "retained checkpoints. It may have had no tokens, and epochs after the first one that "
            "has not reached it are not searched."
        )
    if is_by_id and not all(packed):
        limits.append("the packed datasets of a mix are not searched")
    return limits


def _describe_missing_steps(periods: list[ReplayedPeriod]) -> list[str]:
    return [describe_missing_history(periods)] if periods[0].steps.start else []


def _describe_malformed(periods: list[ReplayedPeriod]) -> list[str]:
    if not any(period.period.settings.skip_malformed for period in periods):
        return []
    return ["skip_malformed=True may have omitted records, which only the ranks' logs name"]
