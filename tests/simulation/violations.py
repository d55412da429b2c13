"""How a check fails."""


class Violation(AssertionError):
    def __init__(self, check: str, message: str) -> None:
        super().__init__(f"{check}: {message}")
        self.check = check


def require(condition: object, check: str, message: str) -> None:
    if not condition:
        raise Violation(check, message)
