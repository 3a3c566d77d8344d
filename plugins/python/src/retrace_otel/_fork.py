"""Resets the plug-in in a child process, also if a server such as uWSGI forks without running Python's hooks."""

import mmap
import os
import sys
import threading
import time
from collections.abc import Callable

_MADV_WIPEONFORK = 18  # The module mmap has no name for it.

_handlers: list[Callable[[], None]] = []
_locks: dict[int, threading.Lock] = {}  # By process ID, because a parent's lock may be held at the fork.
_initial_process_id = os.getpid()
# uWSGI adds its module only after `opentelemetry-instrument` has installed the plug-in.
_is_uwsgi = "uwsgi" in sys.modules or os.path.basename(os.path.realpath("/proc/self/exe")).startswith("uwsgi")


def is_uwsgi_parent() -> bool:
    """Report whether uWSGI may fork this process. It does not reset the GIL, so a thread could deadlock the child."""
    if not _is_uwsgi or os.getpid() != _initial_process_id:
        return False
    get_worker_id = getattr(sys.modules.get("uwsgi"), "worker_id", None)
    return not (get_worker_id and get_worker_id())


_handled_process_id = 0 if is_uwsgi_parent() else _initial_process_id


def _create_fork_flag() -> tuple[mmap.mmap, bool]:
    """Return a page that the kernel clears in a forked child, and whether it does."""
    page = mmap.mmap(-1, mmap.PAGESIZE, mmap.MAP_PRIVATE)
    if sys.platform != "linux":
        return page, False
    try:
        page.madvise(_MADV_WIPEONFORK)
    except OSError:  # Linux before 4.14, or a sandbox.
        return page, False
    return page, True


# While its first byte is set, detect_fork has nothing to do. Reading it costs a tenth of os.getpid().
handled_flag, _is_flag_cleared_by_fork = _create_fork_flag()


def register_fork_handler(handler: Callable[[], None]) -> None:
    _handlers.append(handler)


def has_unhandled_fork() -> bool:
    return os.getpid() != _handled_process_id


def detect_fork() -> None:
    """Run the handlers, unless they have run in this process."""
    global _handled_process_id
    if not has_unhandled_fork():
        handled_flag[0] = _is_flag_cleared_by_fork
    elif not is_uwsgi_parent():
        with _locks.setdefault(os.getpid(), threading.Lock()):
            if has_unhandled_fork():
                for handler in _handlers:
                    handler()
                _handled_process_id = os.getpid()


def block_in_child(process_id: int) -> None:
    """Stop a greenlet of that process which continues in a forked child. gevent would log an error if it returned."""
    while os.getpid() != process_id:
        time.sleep(3600)


def _detect_fork_unless_patched() -> None:
    """gevent resets its event loop only after these hooks, so the first span starts the greenlets."""
    handled_flag[0] = False  # An emulator may accept the advice and ignore it.
    monkey = sys.modules.get("gevent.monkey")
    if not (monkey and monkey.is_module_patched("threading")):
        detect_fork()


os.register_at_fork(after_in_child=_detect_fork_unless_patched)
