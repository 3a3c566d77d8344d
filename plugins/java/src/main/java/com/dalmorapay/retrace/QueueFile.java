package com.dalmorapay.retrace;

import java.io.Closeable;
import java.io.IOException;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.Paths;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.zip.CRC32;

/**
 * The client's end of a queue file of docs/formats/queue.md, with one subqueue. The Recorder's
 * monitor guards it. It needs Java 9.
 */
final class QueueFile implements Closeable {
  private static final int MAGIC = 0x51525452; // RTRQ
  private static final int VERSION = 2;
  private static final int BACKLOG_SINCE_OFFSET = 88;
  private static final int LOSS_SINCE_OFFSET = 96;
  private static final int LOSS_COUNT_OFFSET = 104;
  private static final int REPORTED_LOSS_COUNT_OFFSET = 112;
  private static final int SUBQUEUE_TAIL_OFFSET = 200;
  private static final int LANE_TAIL_OFFSET = 4296;
  private static final int SOURCE_TABLE_OFFSET = 8192;
  private static final int SOURCE_TABLE_BYTES = 16_384;
  private static final int SUBQUEUE_OFFSET = SOURCE_TABLE_OFFSET + SOURCE_TABLE_BYTES;
  private static final int INLINE_SOURCE = 0xffff;
  private static final int MAX_INLINE_SOURCE_BYTES = 256 << 10;
  private static final int MAX_RECORD_BYTES = Records.HEADER_BYTES + (16 << 10);
  private static final int MAX_WAKEUP_BYTES = 1 << 20;
  private static final int CHECK_MULTIPLIER = 0x9e3779b1;
  private static final int FRAME_MAGIC = 0x07000008;
  private static final int FRAME_HEADER_BYTES = 12;

  // The class files are for Java 8, which has no VarHandle.
  private static final MethodHandle FULL_FENCE = findFence();

  /** A circular buffer of frames. Its positions are modulo 2^32. */
  final class Ring {
    private final int tailOffset;
    private final int dataOffset;
    private final int capacity;
    private int position;
    private int knownTail; // At most the agent's tail, whose cache line is read only when needed.
    private int offset;

    private Ring(int tailOffset, int dataOffset, int capacity) {
      this.tailOffset = tailOffset;
      this.dataOffset = dataOffset;
      this.capacity = capacity;
    }

    /** Publishes the first {@code length} bytes of {@code record}, and reports whether they fit. */
    boolean writeRecord(byte[] record, int length) {
      int frameBytes = FRAME_HEADER_BYTES + length;
      if (position - knownTail + frameBytes > capacity && !canWrite(frameBytes)) {
        return false;
      }
      checksum.reset();
      checksum.update(record, 0, length);
      Records.putInt(frameHeader, 4, length);
      Records.putInt(frameHeader, 8, (int) (checksum.getValue() ^ id) ^ position);
      appendBytes(frameHeader, FRAME_HEADER_BYTES);
      appendBytes(record, length);
      position += frameBytes;
      return true;
    }

    private boolean canWrite(int byteCount) {
      knownTail = readWord(tailOffset, knownTail);
      return position - knownTail + byteCount <= capacity;
    }

    private void appendBytes(byte[] bytes, int length) {
      int firstLength = Math.min(length, capacity - offset);
      putBytes(dataOffset + offset, bytes, 0, firstLength);
      offset += length;
      if (offset >= capacity) {
        offset -= capacity;
        putBytes(dataOffset, bytes, firstLength, offset);
      }
    }
  }

  final long id;
  final Ring subqueue;
  final Ring lane;
  final int wakeupBytes; // What a client writes between two wake-ups.

  private final FileChannel liveness;
  private final ByteBuffer mapping;
  private final CRC32 checksum = new CRC32();
  private final byte[] frameHeader = new byte[FRAME_HEADER_BYTES];
  private int wakeupPosition; // Of the subqueue, at the latest wake-up.
  private byte[] tableResource;
  private int tableBytes;
  private int lossCount;
  private long lossMillis;
  private ProtobufWriter largeRecord; // The span whose first fragments are written, or null.
  private int fragmentOffset;

  /** Opens an empty queue. The message of an exception may contain the secret {@code path}. */
  QueueFile(long id, Path path) throws IOException {
    this.id = id;
    liveness = openChannel(Paths.get(path + ".alive"));
    try (FileChannel file = openChannel(path)) {
      mapping = file.map(FileChannel.MapMode.READ_WRITE, 0, file.size());
      mapping.order(ByteOrder.LITTLE_ENDIAN);
      if (mapping.getInt(0) != MAGIC || mapping.getInt(4) != VERSION || mapping.getInt(8) != 1) {
        throw new IOException("the queue has an unknown format");
      }
    } catch (IOException | RuntimeException e) {
      liveness.close();
      throw e;
    }
    subqueue = new Ring(SUBQUEUE_TAIL_OFFSET, SUBQUEUE_OFFSET, mapping.getInt(12));
    lane = new Ring(LANE_TAIL_OFFSET, SUBQUEUE_OFFSET + subqueue.capacity, mapping.getInt(16));
    wakeupBytes = Math.min(subqueue.capacity / 4, MAX_WAKEUP_BYTES);
    Records.putInt(frameHeader, 0, FRAME_MAGIC);
  }

  /** Completes and publishes a span that fits in one record. Returns false for any other. */
  boolean writeSmallSpan(Source source, byte[] record, int length) {
    int tableOffset = findTableOffset(source);
    if (tableOffset == INLINE_SOURCE || length > MAX_RECORD_BYTES) {
      return false;
    }
    Records.putHeader(record, Records.SPAN, length);
    putTableOffset(record, tableOffset);
    return subqueue.writeRecord(record, length);
  }

  /**
   * Publishes as much of a span as fits, and reports whether that was the rest. Otherwise the next
   * write to the subqueue must be the same call.
   */
  boolean writeSpan(Source source, byte[] record) {
    boolean isInline = findTableOffset(source) == INLINE_SOURCE;
    if (!isInline && record.length <= MAX_RECORD_BYTES) {
      return writeSmallSpan(source, record, record.length);
    }
    if (isInline && source.resource.length + source.scope.length > MAX_INLINE_SOURCE_BYTES) {
      return true; // The span is dropped, which the end of its visit shows.
    }
    if (largeRecord == null) {
      largeRecord = buildLargeRecord(source, record, isInline);
      fragmentOffset = 0;
    }
    return writeFragments();
  }

  /** Reports, once, that {@code minBytes} have been written since the latest wake-up. */
  boolean claimWakeup(int minBytes) {
    if (subqueue.position - wakeupPosition < minBytes) {
      return false;
    }
    wakeupPosition = subqueue.position;
    return true;
  }

  /** Publishes the Unix time of the oldest start in the backlog, or zero for none. */
  void setBacklogSince(long unixMillis) {
    writeWord(BACKLOG_SINCE_OFFSET, unixMillis == 0 ? 0 : encodeTime(unixMillis));
  }

  /** Reports that records of unknown traces were lost since a Unix time. */
  void reportLoss(long unixMillis) {
    boolean isEarlierReported = readWord(REPORTED_LOSS_COUNT_OFFSET, lossCount - 1) == lossCount;
    if (isEarlierReported || lossMillis == 0 || unixMillis < lossMillis) {
      lossMillis = unixMillis;
      writeWord(LOSS_SINCE_OFFSET, encodeTime(unixMillis));
    }
    writeWord(LOSS_COUNT_OFFSET, ++lossCount);
  }

  /** Tells the agent that nothing more is written. The garbage collector unmaps the file. */
  @Override
  public void close() throws IOException {
    liveness.close();
  }

  private ProtobufWriter buildLargeRecord(Source source, byte[] record, boolean isInline) {
    ProtobufWriter writer = new ProtobufWriter(Integer.MAX_VALUE);
    writer.writeRaw(record, 0, Records.SPAN_OFFSET);
    putTableOffset(writer.buffer, findTableOffset(source));
    if (isInline) {
      writer.writeWithLength(source.resource, 0, source.resource.length);
      writer.writeWithLength(source.scope, 0, source.scope.length);
    }
    writer.writeRaw(record, Records.SPAN_OFFSET, record.length - Records.SPAN_OFFSET);
    return writer;
  }

  /** A fragment starts with the last 4 bytes of the previous one, which its header replaces. */
  private boolean writeFragments() {
    while (true) {
      int end = Math.min(fragmentOffset + MAX_RECORD_BYTES, largeRecord.size);
      boolean isLast = end == largeRecord.size;
      int firstType = isLast ? Records.SPAN : Records.FIRST_FRAGMENT;
      int laterType = isLast ? Records.LAST_FRAGMENT : Records.MIDDLE_FRAGMENT;
      byte[] fragment = Arrays.copyOfRange(largeRecord.buffer, fragmentOffset, end);
      Records.putHeader(fragment, fragmentOffset == 0 ? firstType : laterType, fragment.length);
      if (!subqueue.writeRecord(fragment, fragment.length)) {
        return false;
      }
      if (isLast) {
        largeRecord = null;
        return true;
      }
      fragmentOffset = end - Records.HEADER_BYTES;
    }
  }

  private int findTableOffset(Source source) {
    if (source.tableFile != this) {
      source.tableOffset = appendSource(source);
      source.tableFile = this;
    }
    return source.tableOffset;
  }

  private int appendSource(Source source) {
    if (tableResource == null && appendEntry(source.resource) != INLINE_SOURCE) {
      tableResource = source.resource;
    }
    boolean hasResource = Arrays.equals(tableResource, source.resource);
    return hasResource ? appendEntry(source.scope) : INLINE_SOURCE;
  }

  private int appendEntry(byte[] fields) {
    ProtobufWriter entry = new ProtobufWriter(Integer.MAX_VALUE);
    entry.writeWithLength(fields, 0, fields.length);
    if (tableBytes + entry.size > SOURCE_TABLE_BYTES) {
      return INLINE_SOURCE;
    }
    putBytes(SOURCE_TABLE_OFFSET + tableBytes, entry.buffer, 0, entry.size);
    runFence(); // The checksum of a frame does not cover the entry that it refers to.
    tableBytes += entry.size;
    return tableBytes - entry.size;
  }

  private static void putTableOffset(byte[] record, int tableOffset) {
    record[Records.TRACE_ID_END] = (byte) tableOffset;
    record[Records.TRACE_ID_END + 1] = (byte) (tableOffset >> 8);
  }

  private void putBytes(int fileOffset, byte[] bytes, int offset, int length) {
    mapping.position(fileOffset);
    mapping.put(bytes, offset, length);
  }

  /** Makes every earlier write visible first. */
  private void writeWord(int fileOffset, int value) {
    runFence();
    mapping.putLong(fileOffset, (long) (value * CHECK_MULTIPLIER) << 32 | value & 0xffffffffL);
  }

  /** Returns {@code defaultValue} while the agent is writing the word. */
  private int readWord(int fileOffset, int defaultValue) {
    long word = mapping.getLong(fileOffset);
    runFence();
    return (int) word * CHECK_MULTIPLIER == (int) (word >>> 32) ? (int) word : defaultValue;
  }

  private static int encodeTime(long unixMillis) {
    return (int) unixMillis == 0 ? 1 : (int) unixMillis;
  }

  private static FileChannel openChannel(Path path) throws IOException {
    return FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE);
  }

  private static MethodHandle findFence() {
    try {
      Class<?> owner = Class.forName("java.lang.invoke.VarHandle");
      MethodType type = MethodType.methodType(void.class);
      return MethodHandles.publicLookup().findStatic(owner, "fullFence", type);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("VarHandle.fullFence needs Java 9", e);
    }
  }

  private static void runFence() {
    try {
      FULL_FENCE.invokeExact();
    } catch (Throwable e) {
      throw new IllegalStateException("VarHandle.fullFence failed", e);
    }
  }
}
