package com.dalmorapay.retrace;

import java.io.IOException;
import java.net.StandardSocketOptions;
import java.nio.BufferOverflowException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;

/**
 * The visit stream of docs/formats/counted-visits.md. With no queue, it tells the agent of each
 * visit before its handler runs.
 */
final class VisitStream {
  private static final int MAX_LINE_BYTES = 1024;

  private final Agent agent;
  private final Log log;
  private volatile SocketChannel channel; // Non-blocking, or null. The monitor guards its use.
  private ByteBuffer buffer;

  // Only the export thread uses these.
  private long nextAttemptMillis;
  private boolean hasLoggedRefusal;

  VisitStream(Agent agent, Log log) {
    this.agent = agent;
    this.log = log;
  }

  /** Connects if there is no stream and an attempt is due. */
  void maintainConnection(String processId) {
    if (isOpen() || Threads.readClockMillis() < nextAttemptMillis) {
      return;
    }
    SocketChannel opened = null;
    try {
      opened = SocketChannel.open();
      AgentConnection.Response response =
          new AgentConnection(agent).requestVisitStream(opened.socket(), processId);
      if (response.status == 200) {
        opened.configureBlocking(false);
        startStream(opened);
        return;
      }
      if (response.status == 409 && !hasLoggedRefusal) {
        hasLoggedRefusal = true;
        log.logInfo(
            "has no visit stream, so a kill of this process concerns all traces: "
                + response.body.trim());
      }
    } catch (IOException | RuntimeException | OutOfMemoryError expected) {
      // The next export reports the cause.
    }
    resetChannel(opened);
    nextAttemptMillis = Threads.readClockMillis() + Exporter.SETTINGS_INTERVAL_MILLIS;
  }

  /** Writes the line of {@code record}, a result of {@link Records#encodeLine}. */
  void writeLine(byte[] record) {
    if (channel == null) {
      return;
    }
    boolean wasInterrupted = Thread.interrupted(); // Java 8 would close the channel.
    synchronized (this) {
      try {
        if (channel != null && !sendLine(record)) {
          endStream();
        }
      } catch (IOException | BufferOverflowException | OutOfMemoryError e) {
        endStream();
      }
    }
    if (wasInterrupted) {
      Thread.currentThread().interrupt();
    }
  }

  /** Reports whether the kernel has taken the whole line. */
  private boolean sendLine(byte[] record) throws IOException {
    buffer.clear();
    buffer.put(record, Records.HEADER_BYTES, record.length - Records.HEADER_BYTES);
    buffer.put((byte) '\n').flip();
    channel.write(buffer);
    return !buffer.hasRemaining();
  }

  private synchronized void startStream(SocketChannel opened) {
    buffer = buffer == null ? ByteBuffer.allocateDirect(MAX_LINE_BYTES) : buffer;
    channel = opened;
    writeLine(Records.encodeLine("W " + Threads.readClockMillis()));
  }

  private synchronized boolean isOpen() {
    try {
      if (channel != null) {
        buffer.clear();
        if (channel.read(buffer) != 0) { // The agent sends nothing but the end of the stream.
          endStream();
        }
      }
    } catch (IOException e) {
      endStream();
    }
    return channel != null;
  }

  private void endStream() {
    resetChannel(channel);
    channel = null;
  }

  /** FIN would say that this process is gone. */
  private static void resetChannel(SocketChannel opened) {
    try (SocketChannel closing = opened) {
      if (closing != null) {
        closing.setOption(StandardSocketOptions.SO_LINGER, 0);
      }
    } catch (IOException expected) {
      // It is closed already.
    }
  }
}
