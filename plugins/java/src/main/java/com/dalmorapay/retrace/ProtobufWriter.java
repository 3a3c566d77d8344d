package com.dalmorapay.retrace;

import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Writes protobuf fields in one pass, for one thread. */
final class ProtobufWriter extends ByteArrayOutputStream {
  private static final int VARINT = 0;
  private static final int FIXED64 = 1;
  private static final int LENGTH_DELIMITED = 2;
  private static final int FIXED32 = 5;
  private static final int MAX_HEADER_BYTES = 16; // A tag and one number.

  /** Returns the argument for {@link #endMessage}. */
  int startMessage(int field) {
    writeTag(field, LENGTH_DELIMITED, 0);
    return ++count;
  }

  /** Writes the length before the content at offset {@code start}, and moves that if needed. */
  void endMessage(int start) {
    int length = count - start;
    if (length >= 0x80) {
      int extraBytes = (31 - Integer.numberOfLeadingZeros(length)) / 7;
      reserveBytes(extraBytes);
      System.arraycopy(buf, start, buf, start + extraBytes, length);
    }
    count = start - 1;
    writeVarint(length);
    count += length;
  }

  /** Writes nothing if {@code text} is null. */
  void writeString(int field, String text) {
    if (text != null) {
      writeByteArray(field, text.getBytes(StandardCharsets.UTF_8));
    }
  }

  void writeByteArray(int field, byte[] bytes) {
    writeTag(field, LENGTH_DELIMITED, bytes.length);
    writeVarint(bytes.length);
    System.arraycopy(bytes, 0, buf, count, bytes.length);
    count += bytes.length;
  }

  /** Writes the bytes that the lower-case hexadecimal {@code digits} encode. */
  void writeHex(int field, String digits) {
    writeTag(field, LENGTH_DELIMITED, digits.length());
    writeVarint(digits.length() / 2);
    for (int index = 0; index < digits.length(); index += 2) {
      int high = digits.charAt(index);
      int low = digits.charAt(index + 1);
      // Only a letter has bit 6 set, and its low four bits are its value less 9.
      buf[count++] = (byte) ((high + 9 * (high >> 6)) << 4 | (low + 9 * (low >> 6)) & 0xf);
    }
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
    for (int index = 0; index < byteCount; index++) {
      buf[count++] = (byte) (value >> 8 * index);
    }
  }

  private void writeTag(int field, int wireType, int contentBytes) {
    reserveBytes(MAX_HEADER_BYTES + contentBytes);
    writeVarint(field << 3 | wireType);
  }

  private void writeVarint(long value) {
    for (; value >>> 7 != 0; value >>>= 7) {
      buf[count++] = (byte) (value | 0x80);
    }
    buf[count++] = (byte) value;
  }

  private void reserveBytes(int byteCount) {
    if (count + byteCount > buf.length) {
      buf = Arrays.copyOf(buf, 2 * (count + byteCount));
    }
  }
}
