"""The text about a value that was not finite, for `status`, the report and the final message."""

from stepmark.protocol.text import format_count
from stepmark.quorum.non_finite import SUM_NAME, NonFiniteValue


def describe_origin(value: NonFiniteValue) -> str:
    if value.is_overflow():
        return f"a sum of finite values was not finite at step {value.step}"
    subject = "a sum" if value.name == SUM_NAME else f"the metric {value.name!r}"
    text = f"{subject} was not finite at step {value.step}, first on rank {value.rank}"
    if value.rank_count > 1:
        text += f" and on {format_count(value.rank_count - 1, 'other rank')}"
    if value.record_ids:
        more_count = value.record_count - len(value.record_ids)
        text += f", whose batch had the records {', '.join(map(str, value.record_ids))}"
        text += f" and {more_count} more" if more_count else ""
    return text


def describe_non_finite(value: NonFiniteValue) -> str:
    sentences = [describe_origin(value)]
    if value.has_ended:
        sentences.append(
            "Later sums were finite again, as after a loss scaler's overflow"
            if value.name == SUM_NAME
            else "Its later values were finite again"
        )
    if value.kept_step is None:
        sentences.append("No checkpoint precedes it")
    else:
        verb = "was kept" if value.is_kept else "precedes it, but is not retained"
        sentences.append(f"The checkpoint of step {value.kept_step} {verb}")
    if value.record_ids and not value.is_overflow():
        command = f"stepmark records --step {value.step} --rank {value.rank}"
        sentences.append(f"`{command}` locates the records")
    return ". ".join(sentences)
