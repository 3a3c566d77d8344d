package com.dalmorapay.retrace;

import java.util.logging.Logger;

/** Logs at most one warning a minute. A handler may start spans, so no caller holds a lock. */
final class Log {
  private static final int WARNING_INTERVAL_MILLIS = 60_000;

  private volatile long nextWarningMillis;

  void logInfo(String message) {
    Logger.getLogger(Retrace.class.getName()).info("Retrace " + message);
  }

  boolean isWarningDue() {
    return Threads.readClockMillis() >= nextWarningMillis;
  }

  void logWarning(String message) {
    if (isWarningDue()) {
      nextWarningMillis = Threads.readClockMillis() + WARNING_INTERVAL_MILLIS;
      Logger.getLogger(Retrace.class.getName()).warning("Retrace " + message);
    }
  }
}
