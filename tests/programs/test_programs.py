import pytest

from tests.programs.comparison import check_program
from tests.programs.program import list_programs


@pytest.mark.timeout(900)  # Five launches, each of which imports the program's libraries.
@pytest.mark.parametrize("program", list_programs(), ids=lambda program: program.name)
def test_resumed_program_is_identical_or_named(program, tmp_path):
    outcome = check_program(program, tmp_path)
    assert outcome.is_accepted, f"{outcome.kind}: {outcome.detail}"
