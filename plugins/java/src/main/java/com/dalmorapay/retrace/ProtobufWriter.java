package com.dalmorapay.retrace;

import java.nio.BufferOverflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * Writes protobuf fields in one pass, for one thread. A method throws BufferOverflowException
 * instead of passing the size limit.
 */
final class ProtobufWriter {
  private static final int VARINT = 0;
  private static final int FIXED64 = 1;
  private static final int LENGTH_DELIMITED = 2;
  private static final int FIXED32 = 5;
  private static final int MAX_HEADER_BYTES = 16; // A tag and one number.
  private static final int MAX_SHORT_STRING_LENGTH = 127; // Its length has one byte.
  private static final int INITIAL_BYTES = 1024;

  byte[] buffer = new byte[INITIAL_BYTES];
  int size;

  private final int maxBytes;
  private ByteBuffer view = ByteBuffer.wrap(buffer).order(ByteOrder.LITTLE_ENDIAN);

  ProtobufWriter(int maxBytes) {
    this.maxBytes = maxBytes;
  }

  byte[] toByteArray() {
    return Arrays.copyOf(buffer, size);
  }

  /** Returns the argument for {@link #endMessage}. */
  int startMessage(int field) {
    writeTag(field, LENGTH_DELIMITED, 0);
    return ++size;
  }

  /** Writes the length before the content at offset {@code start}, and moves that if needed. */
  void endMessage(int start) {
    int length = size - start;
    if (length < 0x80) {
      buffer[start - 1] = (byte) length;
      return;
    }
    int extraBytes = (31 - Integer.numberOfLeadingZeros(length)) / 7;
    reserveBytes(extraBytes);
    System.arraycopy(buffer, start, buffer, start + extraBytes, length);
    size = start - 1;
    writeVarint(length);
    size += length;
  }

  /** Writes nothing if {@code text} is null. */
  void writeString(int field, String text) {
    if (text == null) {
      return;
    }
    if (text.length() > maxBytes) {
      throw new BufferOverflowException();
    }
    if (text.length() > MAX_SHORT_STRING_LENGTH || !writeShortAscii(field, text)) {
      writeByteArray(field, text.getBytes(StandardCharsets.UTF_8));
    }
  }

  /** Allocates nothing. It writes nothing and returns false unless {@code text} is ASCII. */
  private boolean writeShortAscii(int field, String text) {
    final int initialSize = size;
    int length = text.length();
    writeTag(field, LENGTH_DELIMITED, length);
    byte[] bytes = buffer;
    int start = size + 1;
    int codeUnion = 0;
    for (int index = 0; index < length; index++) {
      char code = text.charAt(index);
      codeUnion |= code;
      bytes[start + index] = (byte) code;
    }
    bytes[size] = (byte) length;
    size = codeUnion < 0x80 ? start + length : initialSize;
    return codeUnion < 0x80;
  }

  void writeByteArray(int field, byte[] bytes) {
    writeTag(field, LENGTH_DELIMITED, 0);
    writeWithLength(bytes, 0, bytes.length);
  }

  void writeSlice(int field, byte[] bytes, int offset) {
    writeTag(field, LENGTH_DELIMITED, 0);
    writeWithLength(bytes, offset, bytes.length - offset);
  }

  /** Writes a varint length and that many bytes, with no tag. */
  void writeWithLength(byte[] bytes, int offset, int length) {
    reserveBytes(MAX_HEADER_BYTES + length);
    writeVarint(length);
    System.arraycopy(bytes, offset, buffer, size, length);
    size += length;
  }

  /** Appends bytes that are already encoded. */
  void writeRaw(byte[] bytes, int offset, int length) {
    reserveBytes(length);
    System.arraycopy(bytes, offset, buffer, size, length);
    size += length;
  }

  /** Writes the bytes that the lower-case hexadecimal {@code digits} encode. */
  void writeHex(int field, String digits) {
    int length = digits.length() / 2;
    writeTag(field, LENGTH_DELIMITED, length);
    writeVarint(length);
    Records.putHex(buffer, size, digits);
    size += length;
  }

  void writeInteger(int field, long value) {
    writeTag(field, VARINT, 0);
    writeVarint(value);
  }

  void writeUnlessZero(int field, int value) {
    if (value != 0) {
      writeInteger(field, value);
    }
  }

  /** Writes a fixed-size field. {@code byteCount} is 4 or 8. */
  void writeFixed(int field, long value, int byteCount) {
    writeTag(field, byteCount == Long.BYTES ? FIXED64 : FIXED32, 0);
    view.putLong(size, value); // MAX_HEADER_BYTES has space for all 8.
    size += byteCount;
  }

  private void writeTag(int field, int wireType, int contentBytes) {
    reserveBytes(MAX_HEADER_BYTES + contentBytes);
    writeVarint(field << 3 | wireType);
  }

  private void writeVarint(long value) {
    for (; value >>> 7 != 0; value >>>= 7) {
      buffer[size++] = (byte) (value | 0x80);
    }
    buffer[size++] = (byte) value;
  }

  private void reserveBytes(int byteCount) {
    if (byteCount > buffer.length - size) {
      growBuffer((long) size + byteCount);
    }
  }

  private void growBuffer(long minBytes) {
    if (minBytes > maxBytes) {
      throw new BufferOverflowException();
    }
    byte[] larger = Arrays.copyOf(buffer, (int) Math.min(2 * minBytes, maxBytes));
    view = ByteBuffer.wrap(larger).order(ByteOrder.LITTLE_ENDIAN);
    buffer = larger;
  }
}
