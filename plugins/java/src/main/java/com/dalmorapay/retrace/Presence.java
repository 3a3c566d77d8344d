package com.dalmorapay.retrace;

import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;

/**
 * Shows the agent that this process has records and no queue, through the two files beside the
 * socket. It goes on without one that is absent or read-only. The Recorder's monitor guards it.
 */
final class Presence {
  private final File waitingFile;
  private final File presenceFile;
  private RandomAccessFile waiting; // Unlike a channel, it survives an interrupt of the service.
  private boolean hasRecords;

  Presence(Path socketPath) {
    waitingFile = new File(socketPath + ".waiting");
    presenceFile = new File(socketPath + ".presence");
  }

  void announceRecords() {
    if (!hasRecords) {
      hasRecords = true;
      openWaitingFile();
    }
  }

  /** Leaves a mark for the next agent, because this process may exit before one runs. */
  void markFailedConnection() {
    if (!hasRecords) {
      return;
    }
    openWaitingFile();
    if (presenceFile.exists() && presenceFile.length() == 0) {
      try (RandomAccessFile file = new RandomAccessFile(presenceFile, "rw")) {
        file.setLength(1);
      } catch (IOException expected) {
        // The directory is read-only.
      }
    }
  }

  /** Says that a queue or OTLP now accounts for the records. */
  void withdrawRecords() {
    hasRecords = false;
    try (RandomAccessFile closing = waiting) {
      waiting = null;
      if (closing != null) {
        closing.write(0);
      }
    } catch (IOException expected) {
      // The agent then reports a possible loss.
    }
  }

  private void openWaitingFile() {
    if (waiting == null && waitingFile.exists()) {
      try {
        waiting = new RandomAccessFile(waitingFile, "rw");
        waiting.write(1);
      } catch (IOException expected) {
        // The directory is read-only.
      }
    }
  }
}
