"""Retrace plug-in for the OpenTelemetry SDK. `opentelemetry-instrument` calls `install`."""

from retrace_otel._plugin import install, trigger
from retrace_otel._trigger import TriggerResult

__all__ = ["TriggerResult", "install", "trigger"]
