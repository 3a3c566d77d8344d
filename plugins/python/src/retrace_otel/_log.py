"""The plug-in's messages. A handler may start spans, so no caller holds the Recorder's lock."""

import logging
import time

_WARNING_INTERVAL_S = 60.0

logger = logging.getLogger(__package__)
_next_warning_time = 0.0


def log_warning(message: str) -> None:
    """Log at most one warning a minute."""
    global _next_warning_time
    if (now := time.monotonic()) >= _next_warning_time:
        _next_warning_time = now + _WARNING_INTERVAL_S
        logger.warning("Retrace %s", message)
