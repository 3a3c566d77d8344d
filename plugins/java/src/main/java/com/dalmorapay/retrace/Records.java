package com.dalmorapay.retrace;

import java.nio.charset.StandardCharsets;

/** The records of docs/formats/queue.md. */
final class Records {
  static final int SPAN = 1;
  static final int FIRST_FRAGMENT = 3;
  static final int MIDDLE_FRAGMENT = 4;
  static final int LAST_FRAGMENT = 5;
  static final int LINE = 6;
  static final int DROPPED = 9;

  static final int HEADER_BYTES = 4;
  static final int TRACE_ID_END = HEADER_BYTES + 16;
  static final int SPAN_OFFSET = TRACE_ID_END + 2; // After the offset in the source table.

  private Records() {}

  /** Returns the record of an S, E or C line of docs/formats/counted-visits.md. */
  static byte[] encodeLine(String line) {
    byte[] text = line.getBytes(StandardCharsets.ISO_8859_1);
    byte[] record = new byte[HEADER_BYTES + text.length];
    putHeader(record, LINE, record.length);
    System.arraycopy(text, 0, record, HEADER_BYTES, text.length);
    return record;
  }

  /** Returns the record that says that {@code line} was dropped. That of an end names its visit. */
  static byte[] encodeDropped(String line) {
    String[] fields = line.split(" ", 4);
    String digits = fields[0].equals("E") ? fields[1] + fields[2] : fields[1];
    byte[] record = new byte[HEADER_BYTES + digits.length() / 2];
    putHeader(record, DROPPED, record.length);
    putHex(record, HEADER_BYTES, digits);
    return record;
  }

  /** Writes the header of a record that has {@code recordBytes} with that header. */
  static void putHeader(byte[] record, int type, int recordBytes) {
    putInt(record, 0, type << 24 | recordBytes - HEADER_BYTES);
  }

  static void putInt(byte[] destination, int offset, int value) {
    for (int index = 0; index < Integer.BYTES; index++) {
      destination[offset + index] = (byte) (value >> 8 * index);
    }
  }

  /** Writes the bytes that the lower-case hexadecimal {@code digits} encode. */
  static void putHex(byte[] destination, int offset, String digits) {
    for (int index = 0; index < digits.length() / 2; index++) {
      int high = digits.charAt(2 * index);
      int low = digits.charAt(2 * index + 1);
      // Only a letter has bit 6 set, and its low four bits are its value less 9.
      destination[offset + index] =
          (byte) ((high + 9 * (high >> 6)) << 4 | (low + 9 * (low >> 6)) & 0xf);
    }
  }
}
