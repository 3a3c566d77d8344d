"""The outcome of a trigger."""

from concurrent.futures import Future
from dataclasses import dataclass


@dataclass(frozen=True)
class TriggerResult:
    """`code` is "accepted", or an error code of the HTTP API such as "overloaded", "unavailable" or "invalid"."""

    code: str
    message: str = ""
    stored: bool = False  # The spans that the agents held at the trigger are durable too.

    @property
    def accepted(self) -> bool:
        return self.code == "accepted"


def create_failure(code: str, message: str) -> Future[TriggerResult]:
    future: Future[TriggerResult] = Future()
    future.set_result(TriggerResult(code, message))
    return future
