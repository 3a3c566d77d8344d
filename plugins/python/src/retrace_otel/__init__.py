"""Retrace plug-in for the OpenTelemetry SDK. `opentelemetry-instrument` calls `install`.

This module imports nothing of OpenTelemetry, so that it loads with any version.
"""

import logging
import os
from collections.abc import Callable
from concurrent.futures import Future
from importlib import metadata

from retrace_otel._result import TriggerResult, create_failure

__all__ = ["TriggerResult", "install", "trigger"]

# The plug-in uses private attributes of the SDK, so it runs only within the tested versions.
_MIN_VERSION, _MAX_VERSION = (1, 27), (1, 46)

_submit_trigger: Callable[[str, str | None], Future[TriggerResult]] | None = None


def install() -> None:
    """Attach the plug-in once, after the global tracer provider is set."""
    global _submit_trigger
    if _submit_trigger or _is_disabled():
        return
    try:
        _check_version("opentelemetry-sdk")
        from retrace_otel._plugin import attach_plugin

        _submit_trigger = attach_plugin().submit_trigger
    except Exception as error:  # No fault of the plug-in may stop the service or its instrumentation.
        logging.getLogger(__name__).error("Retrace is disabled: %s", error)


def _is_disabled() -> bool:
    disabled_names = map(str.strip, os.environ.get("OTEL_PYTHON_DISABLED_INSTRUMENTATIONS", "").split(","))
    return "retrace" in disabled_names or os.environ.get("OTEL_SDK_DISABLED", "").strip().lower() == "true"


def _check_version(package: str) -> None:
    version = metadata.version(package)
    if not _MIN_VERSION <= tuple(map(int, version.split(".")[:2])) <= _MAX_VERSION:
        raise ValueError("{} {} is not from {}.{} to {}.{}".format(package, version, *_MIN_VERSION, *_MAX_VERSION))


def trigger(name: str, trace_id: str | None = None) -> Future[TriggerResult]:
    """Ask Retrace to store the trace with the hexadecimal `trace_id`, by default that of the current span.

    The call does not block, and the future never holds an exception. Use `asyncio.wrap_future` to await it.
    """
    if _submit_trigger is None:
        return create_failure("unavailable", "the Retrace plug-in is not installed in this process")
    return _submit_trigger(name, trace_id)
