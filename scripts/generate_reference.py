"""Prints the API reference. Usage: python scripts/generate_reference.py > docs/reference.md"""

import inspect
import re

import stepmark
import stepmark.integrations.torch

HEADER = "# API reference\n\nGenerated from the docstrings by `scripts/generate_reference.py`."
FIRST_NAMES = ["Worker", "Loader", "Batch", "load_state"]
# Stepmark constructs these classes and calls these members; a job does not.
INTERNAL_CONSTRUCTORS = {"Worker", "Batch", "Dataset", "OldValues"}
INTERNAL_MEMBERS = {
    "activate_pass",
    "get_step_count",
    "invalidate",
    "list_verified_objects",
    "prefetched_count",
    "save_generators",
}


def format_signature(name, value):
    if isinstance(value, property) or name in INTERNAL_CONSTRUCTORS:
        return name
    parameters = [
        parameter.replace(annotation=parameter.empty)
        for parameter in inspect.signature(value).parameters.values()
        if parameter.name != "self"
    ]
    return name + re.sub(r"<class '(.*?)'>", r"\1", str(inspect.Signature(parameters)))


def format_docstring(value):
    """Convert the Args and Attributes sections to lists."""
    text = re.sub(r"^(Args|Attributes):\n", "", inspect.getdoc(value), flags=re.MULTILINE)
    text = re.sub(r"^ {4}(\w+):", r"- `\1`:", text, flags=re.MULTILINE)
    return re.sub(r"^ {8}", "  ", text, flags=re.MULTILINE)


def generate_entry(name, value):
    yield f"### `{name}`"
    if name not in INTERNAL_CONSTRUCTORS:
        yield f"`{format_signature(name, value)}`"
    yield format_docstring(value)
    for member_name, member in vars(value).items():
        is_public = not member_name.startswith("_") and member_name not in INTERNAL_MEMBERS
        is_method = inspect.isfunction(member) or isinstance(member, property)
        if is_public and is_method and member.__doc__:
            yield f"**`{format_signature(member_name, member)}`**: {format_docstring(member)}"


def generate_section(module):
    yield f"## `{module.__name__}`"
    exception_lines = []
    first_names = [name for name in FIRST_NAMES if name in module.__all__]
    for name in dict.fromkeys(first_names + module.__all__):
        value = getattr(module, name)
        if inspect.isclass(value) and issubclass(value, BaseException):
            summary = " ".join(inspect.getdoc(value).split())
            exception_lines.append(f"- `{name}({value.__base__.__name__})`: {summary}")
        else:
            yield from generate_entry(name, value)
    if exception_lines:
        yield "### Exceptions"
        yield "\n".join(exception_lines)


if __name__ == "__main__":
    sections = [*generate_section(stepmark), *generate_section(stepmark.integrations.torch)]
    print(HEADER, *sections, sep="\n\n")
