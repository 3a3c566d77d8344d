package com.dalmorapay.retrace;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** The threads and the clock of the plug-in. */
final class Threads {
  private static final long CLOCK_ORIGIN_NANOS = System.nanoTime();

  private Threads() {}

  static Thread createDaemonThread(String name, Runnable task) {
    Thread created = new Thread(task, name);
    created.setDaemon(true);
    created.setContextClassLoader(null); // It must not retain an undeployed web application.
    return created;
  }

  /** Returns a positive monotonic time. */
  static long readClockMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - CLOCK_ORIGIN_NANOS) + 1;
  }

  /** Ignores and clears an interrupt, which would close the channels of this thread. */
  static void sleepMillis(long millis) {
    LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(millis));
    Thread.interrupted();
  }
}
