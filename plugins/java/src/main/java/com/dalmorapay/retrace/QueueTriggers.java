package com.dalmorapay.retrace;

import io.opentelemetry.api.trace.TraceId;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/** The triggers that wait for an answer on the agent's socket. Each connection gets each once. */
final class QueueTriggers {
  private static final byte TRIGGER_MESSAGE = 4;
  private static final int MAX_NAME_BYTES = 128;
  private static final int TIMEOUT_MILLIS = 10_000;

  private static final class Pending {
    final CountDownLatch ended = new CountDownLatch(1);
    byte[] message;
    Object connection; // The latest one that got the message.
    int sendCount;
    int outcome; // Zero is unknown.
  }

  private final Recorder recorder;
  private final Map<Long, Pending> pendingById = new LinkedHashMap<>();
  private boolean isClosed;

  QueueTriggers(Recorder recorder) {
    this.recorder = recorder;
  }

  /** Waits for the result of Retrace.triggerFunction. Returns null if the process uses OTLP. */
  String[] sendTrigger(String name, String traceId, long triggerId) throws InterruptedException {
    if (isClosed()) {
      return null;
    }
    byte[] nameBytes = (name == null ? "" : name).getBytes(StandardCharsets.UTF_8);
    String digits = String.valueOf(traceId).toLowerCase(Locale.ROOT);
    if (!TraceId.isValid(digits) || nameBytes.length == 0 || nameBytes.length > MAX_NAME_BYTES) {
      return describeOutcome(4);
    }
    byte[] traceIdBytes = new byte[16];
    Records.putHex(traceIdBytes, 0, digits);
    ByteBuffer message = QueueClient.allocateMessage(34 + nameBytes.length);
    message.put(TRIGGER_MESSAGE).putLong(triggerId).putLong(triggerId); // Also the request ID.
    Pending pending = new Pending();
    pending.message = message.put(traceIdBytes).put((byte) nameBytes.length).put(nameBytes).array();
    synchronized (this) {
      if (isClosed) {
        return null;
      }
      pendingById.put(triggerId, pending);
    }
    try {
      recorder.wakeTransport();
      pending.ended.await(TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    } finally {
      completeTrigger(triggerId, 0);
    }
    return pending.sendCount == 0 && isClosed() ? null : describeOutcome(pending.outcome);
  }

  synchronized List<byte[]> takeUnsent(Object connection) {
    List<byte[]> messages = new ArrayList<>();
    for (Pending pending : pendingById.values()) {
      if (pending.connection != connection) {
        pending.connection = connection;
        pending.sendCount++;
        messages.add(pending.message);
      }
    }
    return messages;
  }

  /** The refusal of a repetition says nothing about the first attempt. */
  synchronized void completeTrigger(long requestId, int outcome) {
    Pending pending = pendingById.remove(requestId);
    if (pending != null) {
      pending.outcome = pending.sendCount == 1 || outcome == 1 || outcome == 8 ? outcome : 0;
      pending.ended.countDown();
    }
  }

  synchronized void close() {
    isClosed = true;
    pendingById.values().forEach(pending -> pending.ended.countDown());
  }

  synchronized boolean isClosed() {
    return isClosed;
  }

  private static String[] describeOutcome(int outcome) {
    switch (outcome) {
      case 1:
        return TriggerClient.createAcceptance(true);
      case 8:
        return TriggerClient.createAcceptance(false);
      case 2:
        return new String[] {"overloaded", "the cluster is overloaded"};
      case 3:
        return new String[] {"storage_full", "the cluster's storage is full"};
      case 4:
        return new String[] {"invalid", "the trace ID or the name (1 to 128 bytes) is invalid"};
      case 6:
        return new String[] {"muted", "the setting trigger_limits mutes this name"};
      case 7:
        return new String[] {"limited", "this name is above its rate in trigger_limits"};
      default:
        return new String[] {"unavailable", "the agent or the coordinator did not answer"};
    }
  }
}
