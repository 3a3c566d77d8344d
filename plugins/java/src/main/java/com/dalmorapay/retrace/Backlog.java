package com.dalmorapay.retrace;

import io.opentelemetry.sdk.common.CompletableResultCode;
import java.util.ArrayDeque;

/**
 * The records that wait in the heap, in order: all of them on their way to OTLP, and otherwise
 * those that found no space in the queue. The Recorder's monitor guards it.
 */
final class Backlog {
  // These hold over 2 s of 50 MB/s: a pause of the agent, and the time in which it catches up.
  private static final int DEFAULT_MAX_ITEM_COUNT = 524_288;
  private static final long DEFAULT_MAX_BYTES = 128 << 20;
  private static final long BYTES_PER_CONFIGURED_ITEM = 4096;
  private static final int HEAP_DIVISOR = 8;
  private static final int ITEM_OVERHEAD_BYTES = 56; // The objects that hold a record.
  // Capacity beyond the limits that spans cannot use, so that the ends can count dropped spans.
  private static final int RESERVED_ITEM_COUNT = 65_536;
  private static final long RESERVED_BYTES = 256L * RESERVED_ITEM_COUNT;

  /** A span, another record, or a flush. */
  static final class Item {
    final byte[] record; // Empty for a flush.
    Source source; // Only a span has one.
    CompletableResultCode flush; // It succeeds after all earlier items.
    long startMillis; // The Unix time of a record that announces a visit, or zero.

    Item(byte[] record) {
      this.record = record;
    }
  }

  final ArrayDeque<Item> items = new ArrayDeque<>();
  long byteCount; // Of the items, and of those that were removed but not released.

  private final int maxItemCount;
  private final long maxBytes;

  /** {@code configuredSize} is RETRACE_MAX_QUEUE_SIZE, or zero. */
  Backlog(int configuredSize) {
    maxItemCount = configuredSize == 0 ? DEFAULT_MAX_ITEM_COUNT : configuredSize;
    maxBytes =
        Math.min(
            Math.max(DEFAULT_MAX_BYTES, configuredSize * BYTES_PER_CONFIGURED_ITEM),
            Runtime.getRuntime().maxMemory() / HEAP_DIVISOR);
  }

  boolean canAddSpan(int recordBytes) {
    return items.size() < maxItemCount && byteCount + recordBytes <= maxBytes;
  }

  boolean canAddRecord() {
    return items.size() < maxItemCount + RESERVED_ITEM_COUNT
        && byteCount < maxBytes + RESERVED_BYTES;
  }

  void addItem(Item item) {
    items.add(item);
    byteCount += ITEM_OVERHEAD_BYTES + item.record.length;
  }

  /** Frees the bytes of an item that was removed from {@link #items}. */
  void releaseItem(Item item) {
    byteCount -= ITEM_OVERHEAD_BYTES + item.record.length;
  }

  String describeLimits() {
    return "RETRACE_MAX_QUEUE_SIZE=" + maxItemCount + " items or " + maxBytes + " bytes";
  }
}
