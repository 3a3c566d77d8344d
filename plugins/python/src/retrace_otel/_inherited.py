"""Tells a process of the visits that its forked children continue, in case they are killed before their export."""

import mmap
import os

_SLOT_COUNT = 4096
_SLOTS_PER_PROCESS = 16
_SLOT_BYTES = 160  # An S record with a breadcrumb has at most 144.


class InheritedVisits:
    """Shared memory with flags and slots for each process ID. Unlike a pipe, a service cannot close it."""

    def __init__(self) -> None:
        self._memory = mmap.mmap(-1, _SLOT_COUNT * (1 + _SLOT_BYTES))

    def put_record(self, fields: str, breadcrumb: str) -> None:
        """Store the S record of a child. A slot is not overwritten while the parent may read it."""
        if (index := self.find_free_slot()) >= 0:
            line = f"S {fields}{breadcrumb}".encode()
            if len(line) > _SLOT_BYTES:  # The breadcrumb is invalid.
                line = f"S {fields}".encode()
            offset = _SLOT_COUNT + index * _SLOT_BYTES
            self._memory[offset : offset + _SLOT_BYTES] = line.ljust(_SLOT_BYTES)
            self._memory[index] = 1

    def find_free_slot(self) -> int:
        """Return the index of a slot for this process, or -1."""
        first_index = os.getpid() * _SLOTS_PER_PROCESS % _SLOT_COUNT
        return self._memory.find(b"\0", first_index, first_index + _SLOTS_PER_PROCESS)

    def take_records(self) -> list[str]:
        """Return the records that are new since the previous call."""
        records, index = [], -1
        while (index := self._memory.find(b"\1", index + 1, _SLOT_COUNT)) >= 0:
            offset = _SLOT_COUNT + index * _SLOT_BYTES
            records.append(self._memory[offset : offset + _SLOT_BYTES].decode().rstrip(" "))
            self._memory[index] = 0
        return records
