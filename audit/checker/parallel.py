"""Spreads work over processes. They are forked, so they inherit what has been read, and only results are copied."""

from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context
from typing import Any, TypeVar

T = TypeVar("T")

inherited: list[Callable[[], Any]] = []


def run(number: int) -> Any:
    return inherited[number]()


def results(tasks: Sequence[Callable[[], T]], jobs: int) -> Iterator[T]:
    """In the order of the tasks."""
    inherited[:] = tasks
    with ProcessPoolExecutor(min(jobs, len(tasks)), get_context("fork")) as pool:
        yield from pool.map(run, range(len(tasks)))
