package com.dalmorapay.retrace;

import com.dalmorapay.retrace.Backlog.Item;
import io.opentelemetry.sdk.common.CompletableResultCode;
import io.opentelemetry.sdk.common.InstrumentationScopeInfo;
import io.opentelemetry.sdk.trace.data.SpanData;
import java.nio.BufferOverflowException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.atomic.LongAdder;

/**
 * Takes spans and records from the service's threads, which never wait for the agent. It writes
 * them to the queue if it has one with space, and else to the backlog, which QueueClient moves to
 * the queue or Exporter sends as OTLP.
 *
 * <p>Invariants: a record goes to the subqueue only while the backlog is empty, so both keep their
 * order. Each visit is known to the agent from the subqueue, the lane, the word "backlog since" or
 * Presence. Over OTLP it is known from VisitStream, if that is open. No code of the service runs
 * under the monitor.
 */
final class Recorder {
  static final int FLUSH_TIMEOUT_MILLIS = 2000;
  static final long NO_LOSS = Long.MAX_VALUE;

  private static final int ENCODER_COUNT = 64; // A power of two.
  private static final int MAX_KEPT_ENCODER_BYTES = 64 << 10;
  private static final int MAX_SOURCE_COUNT = 1024;
  private static final int DRAIN_ITEM_COUNT = 64; // It bounds the time for which a thread waits.
  // A write first moves this many, so that the backlog shrinks also if its thread gets no CPU.
  private static final int ITEMS_PER_WRITE = 4;

  private enum Transport {
    UNDECIDED,
    QUEUE,
    OTLP
  }

  final Log log = new Log();
  final VisitStream visitStream;
  final LongAdder openVisitCount = new LongAdder();
  volatile boolean isSdkStopped; // The SDK starts no further span.
  volatile boolean isExiting;

  private final Agent agent;
  private final Semaphore wakeups = new Semaphore(0);
  private final ScheduledThreadPoolExecutor flushTimer =
      new ScheduledThreadPoolExecutor(1, task -> Threads.createDaemonThread("retrace-flush", task));
  // A thread-local encoder would be allocated again for each virtual thread.
  private final AtomicReferenceArray<Encoder> encoders = new AtomicReferenceArray<>(ENCODER_COUNT);
  private final Map<InstrumentationScopeInfo, Source> sources = new ConcurrentHashMap<>();

  // The monitor guards these.
  private final Backlog backlog;
  private final Presence presence;
  private Transport transport = Transport.UNDECIDED;
  private QueueFile file; // Null unless the transport is QUEUE.
  private boolean isAgentWakeupDue;
  private int waitingStartCount; // Of the items with a startMillis.
  private long waitingSinceMillis; // At most the least startMillis, or zero if there is none.
  private long lossMillis = NO_LOSS; // On the monotonic clock. A queue has its own words.

  Recorder(Agent agent, Backlog backlog, Presence presence) {
    this.agent = agent;
    this.backlog = backlog;
    this.presence = presence;
    visitStream = new VisitStream(agent, log);
  }

  /** Records or drops {@code span}. The end of its visit counts it either way. */
  void addSpan(SpanData span) {
    int index = System.identityHashCode(Thread.currentThread()) & ENCODER_COUNT - 1;
    Encoder encoder = encoders.getAndSet(index, null);
    try {
      encoder = encoder == null ? new Encoder() : encoder;
      Source source = findSource(span, encoder);
      encoder.encodeSpan(span);
      if (!writeSpan(source, encoder.writer) && log.isWarningDue()) {
        log.logWarning("dropped spans: its backlog has " + backlog.describeLimits());
      }
      if (encoder.writer.buffer.length <= MAX_KEPT_ENCODER_BYTES) {
        encoders.lazySet(index, encoder);
      }
    } catch (BufferOverflowException e) {
      log.logWarning("dropped a span above " + Encoder.MAX_SPAN_BYTES + " bytes");
    } catch (RuntimeException e) {
      log.logWarning("dropped a span that cannot be encoded: " + e);
    } catch (OutOfMemoryError expected) {
      // Logging would need memory too.
    }
  }

  /** Records a line of a visit that the agent already knows. */
  void addLine(String line) {
    writeLine(line, Records.encodeLine(line), false);
  }

  /** Records the first line of a visit. */
  void announceVisit(String line) {
    byte[] record = Records.encodeLine(line);
    writeLine(line, record, true);
    if (line.charAt(0) == 'S') { // Second, so that a stream which opens meanwhile misses nothing.
      visitStream.writeLine(record);
    }
  }

  /** Returns a result that succeeds once the agent or its queue has every earlier record. */
  synchronized CompletableResultCode flush() {
    CompletableResultCode result = new CompletableResultCode();
    // The service's own flush must neither wait nor fail for a peer that is no agent.
    if (transport == Transport.QUEUE ? backlog.items.isEmpty() : agent.isForeign) {
      return result.succeed();
    }
    if (!backlog.canAddRecord()) {
      return result.fail();
    }
    Item item = new Item(new byte[0]);
    item.flush = result;
    backlog.addItem(item);
    wakeups.release();
    return result;
  }

  /** Is {@link #flush} for the service, which must not wait long for an absent agent. */
  CompletableResultCode flushWithTimeout() {
    CompletableResultCode result = flush();
    if (!result.isDone()) {
      flushTimer.schedule(() -> result.fail(), FLUSH_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    }
    return result;
  }

  /** Delivers the backlog. Over OTLP, the final export follows in an empty round. */
  boolean flushBeforeExit() {
    isExiting = true;
    return awaitFlush() && awaitFlush();
  }

  boolean awaitFlush() {
    return flush().join(FLUSH_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS).isSuccess();
  }

  void wakeTransport() {
    wakeups.release();
  }

  /** Blocks the transport's thread until there is work for it. */
  void awaitWakeup(long timeoutMillis) {
    try {
      if (wakeups.tryAcquire(timeoutMillis, TimeUnit.MILLISECONDS)) {
        wakeups.drainPermits();
      }
    } catch (InterruptedException e) {
      log.logWarning("ignored an interrupt of its thread");
    } catch (OutOfMemoryError e) { // A semaphore allocates in order to wait.
      Threads.sleepMillis(Math.min(timeoutMillis, Exporter.EXPORT_INTERVAL_MILLIS));
    }
  }

  /** Continues in {@code next}, or over OTLP if that is null. */
  synchronized void switchTransport(QueueFile next) {
    transport = next == null ? Transport.OTLP : Transport.QUEUE;
    agent.hasQueue = next != null;
    file = next;
    if (next != null) {
      next.setBacklogSince(waitingSinceMillis);
      reportLoss(takeLoss());
    }
    presence.withdrawRecords();
    wakeups.release();
  }

  synchronized void markFailedConnection() {
    presence.markFailedConnection();
  }

  /** Reports that records of unknown traces were lost since a monotonic time. */
  synchronized void reportLoss(long sinceMillis) {
    if (file == null) {
      lossMillis = Math.min(lossMillis, sinceMillis);
    } else if (sinceMillis != NO_LOSS) {
      file.reportLoss(System.currentTimeMillis() - (Threads.readClockMillis() - sinceMillis));
    }
  }

  synchronized long takeLoss() {
    long sinceMillis = lossMillis;
    lossMillis = NO_LOSS;
    return sinceMillis;
  }

  synchronized int getItemCount() {
    return backlog.items.size();
  }

  /** Moves some of the backlog to the queue, and reports whether it moved any. */
  boolean drainBacklog() {
    List<CompletableResultCode> flushes = new ArrayList<>();
    int movedCount = 0;
    synchronized (this) {
      for (Item item; movedCount < DRAIN_ITEM_COUNT && (item = moveItem()) != null; movedCount++) {
        if (item.flush != null) {
          flushes.add(item.flush);
        }
      }
    }
    flushes.forEach(CompletableResultCode::succeed);
    return movedCount > 0;
  }

  /** Reports, once, that the agent should read the queue now. */
  synchronized boolean claimAgentWakeup() {
    boolean isDue = isAgentWakeupDue;
    isAgentWakeupDue = false;
    return file != null && !backlog.items.isEmpty() && file.claimWakeup(1) || isDue;
  }

  /** Removes items for an OTLP request: at least one, if {@code maxCount} is positive. */
  synchronized List<Item> takeItems(int maxCount, int maxBytes) {
    List<Item> items = new ArrayList<>(maxCount);
    for (int byteCount = 0; items.size() < maxCount; items.add(backlog.items.remove())) {
      byteCount += backlog.items.element().record.length;
      if (byteCount > maxBytes && !items.isEmpty()) {
        break;
      }
    }
    return items;
  }

  synchronized void releaseItems(List<Item> items) {
    for (int index = 0; index < items.size(); index++) { // An iterator would need memory.
      backlog.releaseItem(items.get(index));
    }
  }

  synchronized boolean hasFullBatch() {
    return backlog.items.size() >= Exporter.WAKEUP_ITEM_COUNT
        || backlog.byteCount > Exporter.MAX_REQUEST_BYTES;
  }

  private Source findSource(SpanData span, Encoder encoder) {
    InstrumentationScopeInfo scope = span.getInstrumentationScopeInfo();
    Source source = scope == encoder.latestScope ? encoder.latestSource : sources.get(scope);
    if (source == null || source.origin != span.getResource()) {
      if (sources.size() >= MAX_SOURCE_COUNT) {
        sources.clear();
      }
      source = encoder.encodeSource(span.getResource(), scope);
      sources.put(scope, source);
    }
    if (source != encoder.latestSource) {
      encoder.latestScope = scope;
      encoder.latestSource = source;
    }
    return source;
  }

  private synchronized boolean writeSpan(Source source, ProtobufWriter record) {
    if (drainBeforeWrite() && file.writeSmallSpan(source, record.buffer, record.size)) {
      requestAgentWakeup();
      return true;
    }
    if (!backlog.canAddSpan(record.size)) {
      return false;
    }
    Item item = new Item(record.toByteArray());
    item.source = source;
    deferItem(item);
    return true;
  }

  private synchronized void writeLine(String line, byte[] record, boolean isFirst) {
    if (drainBeforeWrite() && file.subqueue.writeRecord(record, record.length)) {
      requestAgentWakeup();
      return;
    }
    if (isFirst && file != null && file.lane.writeRecord(record, record.length)) {
      return;
    }
    if (!backlog.canAddRecord()) {
      reportDroppedLine(line);
      return;
    }
    Item item = new Item(record);
    if (isFirst && transport != Transport.OTLP) {
      item.startMillis = System.currentTimeMillis();
      if (++waitingStartCount == 1) {
        setWaitingSince(item.startMillis);
      }
    }
    deferItem(item);
  }

  /** Reports whether the next record may go to the subqueue, after moving some earlier ones. */
  private boolean drainBeforeWrite() {
    for (int count = 0; count < ITEMS_PER_WRITE && !backlog.items.isEmpty(); count++) {
      if (backlog.items.element().flush != null || moveItem() == null) {
        return false;
      }
    }
    return isDirect();
  }

  private boolean isDirect() {
    return file != null && backlog.items.isEmpty();
  }

  private void requestAgentWakeup() {
    if (file.claimWakeup(file.wakeupBytes)) {
      isAgentWakeupDue = true;
      wakeups.release();
    }
  }

  private void deferItem(Item item) {
    boolean wasDirect = isDirect();
    boolean hadFullBatch = hasFullBatch();
    backlog.addItem(item);
    if (transport == Transport.UNDECIDED) {
      presence.announceRecords();
    } else if (wasDirect ? moveItem() == null : !hadFullBatch && hasFullBatch()) {
      wakeups.release();
    }
  }

  /** Moves the backlog's first item to the queue and returns it, or returns null. */
  private Item moveItem() {
    Item item = backlog.items.peek();
    if (item == null || file == null || !writeItem(item)) {
      return null;
    }
    backlog.releaseItem(backlog.items.remove());
    if (item.startMillis != 0) {
      setWaitingSince(--waitingStartCount == 0 ? 0 : item.startMillis);
    }
    requestAgentWakeup();
    return item;
  }

  private boolean writeItem(Item item) {
    if (item.source != null) {
      return file.writeSpan(item.source, item.record);
    }
    return item.flush != null || file.subqueue.writeRecord(item.record, item.record.length);
  }

  private void setWaitingSince(long unixMillis) {
    waitingSinceMillis = unixMillis;
    if (file != null) {
      file.setBacklogSince(unixMillis);
    }
  }

  private void reportDroppedLine(String line) {
    byte[] record = Records.encodeDropped(line);
    if (file == null || !file.lane.writeRecord(record, record.length)) {
      reportLoss(Threads.readClockMillis());
    }
  }
}
