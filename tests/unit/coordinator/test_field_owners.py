"""An object that several parts of the coordinator share changes only through its methods."""

import ast
import re
from pathlib import Path

from stepmark import coordinator

SHARED_OBJECT = re.compile(r"\b_?(context|proposer|registry|history|recorder|membership|leader)\.")


def test_no_module_assigns_a_field_of_a_shared_object():
    assignments = [
        f"{path.name}:{node.lineno} {ast.unparse(node)}"
        for path in Path(coordinator.__file__).parent.rglob("*.py")
        for node in ast.walk(ast.parse(path.read_text()))
        if isinstance(node, ast.Attribute)
        and isinstance(node.ctx, ast.Store)
        and SHARED_OBJECT.search(ast.unparse(node))
    ]
    assert assignments == []
