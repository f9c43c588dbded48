"""Prints which promises a history keeps."""

from collections.abc import Callable, Iterator, Sequence
from typing import TypeVar

H = TypeVar("H")


def judge(history: H, checks: Sequence[Callable[[H], Iterator[str]]]) -> int:
    """Returns the exit code."""
    broken = 0
    print(history)
    for check in checks:
        findings = list(check(history))
        broken += bool(findings)
        print(f"BROKEN  {check.__name__} ({len(findings)})" if findings else f"holds   {check.__name__}")
        for finding in findings[:5]:
            print(f"          {finding}")
    print(f"FAIL: {broken} promises are broken" if broken else f"PASS: all {len(checks)} promises hold")
    return int(bool(broken))
