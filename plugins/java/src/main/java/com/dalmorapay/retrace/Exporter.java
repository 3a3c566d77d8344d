package com.dalmorapay.retrace;

import io.opentelemetry.sdk.common.CompletableResultCode;
import io.opentelemetry.sdk.resources.Resource;
import io.opentelemetry.sdk.trace.data.SpanData;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.logging.Logger;

/** A bounded queue of spans and records, and the thread that sends them to the agent in order. */
final class Exporter {
  static final int FLUSH_TIMEOUT_MILLIS = 2000;
  static final int EXPORT_INTERVAL_MILLIS = 150;
  static final int SETTINGS_INTERVAL_MILLIS = 5000;

  private static final int WARNING_INTERVAL_MILLIS = 60_000;
  // Added to the age in an L record. The record is repeated if its delivery takes longer.
  private static final int LOSS_MARGIN_MILLIS = 1000;
  private static final int BATCH_ITEM_COUNT = 1024;
  private static final int WAKEUP_ITEM_COUNT = 768;
  // Above its size limit, an agent can close the connection before the client reads the status.
  private static final int MAX_REQUEST_BYTES = 4_000_000;
  // Capacity beyond maxQueueSize that only records may use, so that they can count dropped spans.
  private static final int RECORD_RESERVE = 65_536;
  private static final long MIN_QUEUE_BYTES = 64 << 20;
  private static final long QUEUE_BYTES_PER_ITEM = 4096;
  private static final int HEAP_DIVISOR = 8;
  private static final long NO_LOSS = Long.MAX_VALUE;
  private static final long NO_WATERMARK = 0; // Of a batch that does not end its round.
  private static final long CLOCK_ORIGIN_NANOS = System.nanoTime();

  final LongAdder openVisitCount = new LongAdder();
  volatile boolean isSdkStopped; // The SDK starts no further span.

  private final Agent agent;
  private final int maxQueueSize;
  private final long maxQueueBytes;
  private final AtomicLong spanBytes = new AtomicLong(); // Of those that are queued or in flight.
  private final ScheduledThreadPoolExecutor flushTimer =
      new ScheduledThreadPoolExecutor(1, task -> createDaemonThread("retrace-flush", task));
  // QueuedSpans, String records, and CompletableResultCodes that succeed after all earlier items.
  private final Queue<Object> queue = new ConcurrentLinkedQueue<>();
  private final AtomicInteger itemCount = new AtomicInteger();
  private final AtomicLong lossMillis = new AtomicLong(NO_LOSS);
  private final Semaphore wakeups = new Semaphore(0);
  private volatile boolean isExiting;
  private volatile long nextWarningMillis = Long.MIN_VALUE;

  // Only the export thread uses these.
  private final String processId = Visit.generateId();
  private final AgentConnection connection;
  private Encoder encoder = new Encoder();
  private Resource resource;
  private long sequence;
  private long previousWatermark = readClockMillis();
  private boolean hasSentFinalExport;

  Exporter(Agent agent, int maxQueueSize) {
    this.agent = agent;
    this.maxQueueSize = maxQueueSize;
    maxQueueBytes =
        Math.min(
            Math.max(MIN_QUEUE_BYTES, maxQueueSize * QUEUE_BYTES_PER_ITEM),
            Runtime.getRuntime().maxMemory() / HEAP_DIVISOR);
    connection = new AgentConnection(agent);
  }

  static Thread createDaemonThread(String name, Runnable task) {
    Thread created = new Thread(task, name);
    created.setDaemon(true);
    created.setContextClassLoader(null); // It must not retain an undeployed web application.
    return created;
  }

  void startThread(Resource resource) {
    this.resource = resource;
    createDaemonThread("retrace-export", this::runLoop).start();
  }

  void addSpan(SpanData span) {
    QueuedSpan item = new QueuedSpan(span);
    long previousBytes = spanBytes.getAndAdd(item.byteCount);
    long newBytes = previousBytes + item.byteCount;
    if (newBytes > maxQueueBytes || !offerItem(item, maxQueueSize)) {
      spanBytes.addAndGet(-item.byteCount);
      logWarning(
          newBytes > maxQueueBytes
              ? "dropped spans: the queue would hold more than " + maxQueueBytes + " bytes"
              : "dropped spans: the queue holds RETRACE_MAX_QUEUE_SIZE=" + maxQueueSize);
    } else if (previousBytes <= MAX_REQUEST_BYTES && newBytes > MAX_REQUEST_BYTES) {
      wakeups.release();
    }
  }

  void addRecord(String line) {
    if (!offerItem(line, maxQueueSize + RECORD_RESERVE)) {
      lossMillis.compareAndSet(NO_LOSS, readClockMillis());
    }
  }

  /** Returns a result that succeeds once the agent has every item that is queued now. */
  CompletableResultCode flush() {
    CompletableResultCode result = new CompletableResultCode();
    if (agent.isForeign) {
      return result.succeed(); // The service's own flush must neither wait nor fail.
    }
    if (!offerItem(result, maxQueueSize + RECORD_RESERVE)) {
      return result.fail();
    }
    wakeups.release();
    return result;
  }

  /** Is {@link #flush} for the service, which must not wait long for an absent agent. */
  CompletableResultCode flushWithTimeout() {
    CompletableResultCode result = flush();
    flushTimer.schedule(() -> result.fail(), FLUSH_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    return result;
  }

  /** Delivers the queue, and then the final export in an empty round. */
  boolean flushBeforeExit() {
    isExiting = true;
    return awaitFlush() && awaitFlush();
  }

  boolean awaitFlush() {
    return flush().join(FLUSH_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS).isSuccess();
  }

  void logWarning(String message) {
    if (readClockMillis() >= nextWarningMillis) {
      nextWarningMillis = readClockMillis() + WARNING_INTERVAL_MILLIS;
      Logger.getLogger(Exporter.class.getName()).warning("Retrace " + message);
    }
  }

  private boolean offerItem(Object item, int capacity) {
    if (itemCount.get() >= capacity) {
      return false;
    }
    // The count rises first, so that a round which takes itemCount items leaves no earlier one.
    int newCount = itemCount.incrementAndGet();
    queue.add(item);
    if (newCount == WAKEUP_ITEM_COUNT) {
      wakeups.release();
    }
    return true;
  }

  private void runLoop() {
    long nextSettingsMillis = Long.MIN_VALUE;
    Throwable failure = null;
    while (true) {
      long startMillis = readClockMillis();
      try {
        if (startMillis >= nextSettingsMillis && fetchSettings()) {
          nextSettingsMillis = startMillis + SETTINGS_INTERVAL_MILLIS;
        }
        exportRound();
        if (failure != null) { // Logging needs memory, which may have been the cause.
          logWarning("dropped a batch: " + failure);
          failure = null;
        }
      } catch (RuntimeException | Error e) { // The end of this thread would lose every later span.
        lossMillis.set(Math.min(lossMillis.get(), previousWatermark));
        failure = e;
      }
      if (itemCount.get() < WAKEUP_ITEM_COUNT && spanBytes.get() <= MAX_REQUEST_BYTES) {
        awaitWakeup(startMillis + EXPORT_INTERVAL_MILLIS - readClockMillis());
      }
    }
  }

  /** Delivers the items that are queued now. Only the last request advances the watermark. */
  private void exportRound() {
    long watermark = readClockMillis();
    int remainingCount = itemCount.get();
    do {
      int batchSize = Math.min(remainingCount, BATCH_ITEM_COUNT);
      remainingCount -= batchSize;
      List<Object> batch = takeItems(batchSize);
      try {
        exportBatch(batch, remainingCount == 0 ? watermark : NO_WATERMARK);
      } finally {
        spanBytes.addAndGet(-countSpanBytes(batch));
      }
    } while (remainingCount > 0);
    previousWatermark = watermark;
  }

  private List<Object> takeItems(int maxCount) {
    List<Object> items = new ArrayList<>(maxCount);
    for (Object item; items.size() < maxCount && (item = queue.poll()) != null; ) {
      items.add(item);
    }
    itemCount.addAndGet(-items.size());
    return items;
  }

  private static long countSpanBytes(List<Object> batch) {
    long byteCount = 0;
    for (int index = 0; index < batch.size(); index++) { // An iterator would need memory.
      if (batch.get(index) instanceof QueuedSpan) {
        byteCount += ((QueuedSpan) batch.get(index)).byteCount;
      }
    }
    return byteCount;
  }

  private boolean fetchSettings() {
    try {
      connection.fetchSettings();
      return !agent.token.isEmpty();
    } catch (IOException e) {
      return false; // The next export reports an agent that is unreachable or refuses requests.
    }
  }

  /** Delivers {@code batch}, except for each span that cannot be encoded or that is rejected. */
  private void exportBatch(List<Object> batch, long watermark) {
    if (batch.size() > 1 && countSpanBytes(batch) > MAX_REQUEST_BYTES) {
      exportHalves(batch, watermark);
      return;
    }
    List<SpanData> spans = new ArrayList<>(batch.size() + 1);
    List<CompletableResultCode> flushes = new ArrayList<>();
    StringBuilder records = new StringBuilder();
    for (Object item : batch) {
      if (item instanceof String) {
        records.append((String) item).append('\n');
      } else if (item instanceof CompletableResultCode) {
        flushes.add((CompletableResultCode) item);
      } else {
        spans.add(((QueuedSpan) item).data);
      }
    }
    long reportedLossMillis = lossMillis.getAndSet(NO_LOSS);
    long startMillis = readClockMillis();
    if (reportedLossMillis != NO_LOSS) {
      records.append("L " + (startMillis - reportedLossMillis + LOSS_MARGIN_MILLIS) + "\n");
    }
    boolean isDelivered = true;
    if (!spans.isEmpty() || records.length() > 0 || watermark != NO_WATERMARK && !isExiting) {
      records.append("W " + Math.max(watermark, previousWatermark) + "\n");
      isDelivered = deliverRequest(spans, records);
      hasSentFinalExport = false;
    } else if (watermark != NO_WATERMARK && !hasSentFinalExport) {
      hasSentFinalExport = deliverRequest(spans, records);
    }
    if (!isDelivered || readClockMillis() - startMillis > LOSS_MARGIN_MILLIS) {
      lossMillis.accumulateAndGet(reportedLossMillis, Math::min);
    }
    if (isDelivered) {
      flushes.forEach(CompletableResultCode::succeed);
    } else if (batch.size() > 1) {
      exportHalves(batch, watermark);
    }
  }

  private void exportHalves(List<Object> batch, long watermark) {
    exportBatch(batch.subList(0, batch.size() / 2), NO_WATERMARK);
    exportBatch(batch.subList(batch.size() / 2, batch.size()), watermark);
  }

  /** Repeats one request until it is accepted. Returns false if one of the spans prevents that. */
  private boolean deliverRequest(List<SpanData> spans, StringBuilder records) {
    ByteArrayOutputStream body;
    try {
      String text = "H 1 " + processId + " " + ++sequence + "\n" + records;
      body = encoder.encodeRequest(spans, resource, text);
    } catch (RuntimeException e) {
      logWarning("dropped a span that cannot be encoded: " + e);
      return false;
    }
    if (!spans.isEmpty() && body.size() > MAX_REQUEST_BYTES) {
      encoder = new Encoder(); // Releases the large buffer.
      return false;
    }
    while (true) {
      int minDelayMillis = 0;
      try {
        AgentConnection.Response response =
            connection.postBody("/v1/traces", "application/x-protobuf", body);
        int status = response.status;
        if (status == 200) {
          return true;
        }
        logWarning("cannot export to " + agent.url + ": status " + status);
        if (!spans.isEmpty() && (status == 400 || status == 413)) {
          return false;
        }
        int intervalMillis = status == 401 || status == 403 ? SETTINGS_INTERVAL_MILLIS : 0;
        minDelayMillis = Math.max(intervalMillis, response.retryAfterMillis);
      } catch (IOException | RuntimeException e) {
        logWarning("cannot export to " + agent.url + ": " + e);
      }
      long earliestRetryMillis = readClockMillis() + minDelayMillis;
      awaitWakeup(agent.isForeign ? SETTINGS_INTERVAL_MILLIS : EXPORT_INTERVAL_MILLIS);
      while (readClockMillis() < earliestRetryMillis) { // A wake-up must not shorten this delay.
        awaitWakeup(earliestRetryMillis - readClockMillis());
      }
    }
  }

  private void awaitWakeup(long timeoutMillis) {
    try {
      if (wakeups.tryAcquire(timeoutMillis, TimeUnit.MILLISECONDS)) {
        wakeups.drainPermits();
      }
    } catch (InterruptedException e) {
      logWarning("ignored an interrupt of its export thread");
    } catch (OutOfMemoryError e) { // A semaphore allocates in order to wait.
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(timeoutMillis));
    }
  }

  static long readClockMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - CLOCK_ORIGIN_NANOS) + 1;
  }
}
