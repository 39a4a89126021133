package holdfast.netty;

import static java.nio.charset.StandardCharsets.UTF_8;

import holdfast.Step;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Numbered strings of bytes that the channel keeps for a connection, in rows of the table.
 *
 * <p>A key is {@link Step#RESERVED}, the kind's letter, the connection, the note's number and the
 * row's index in the note, all big-endian. An empty note has one row.
 */
enum Notes {
  /** It is empty, and says that a decoder has committed input only in its fields. */
  HOLDING('g', 1),
  QUEUED('q', 1 << 20),
  /** It is empty, and says that the connection's input has made a process give up. */
  FAILED('f', 1),
  /** It is empty, and says that channelInactive has taken effect before the CLOSED step. */
  INACTIVE('i', 1);

  private static final byte[] PREFIX = Step.RESERVED.getBytes(UTF_8);
  private static final int CONNECTION_AT = PREFIX.length + 1;
  private static final int NUMBER_AT = CONNECTION_AT + Long.BYTES;
  private static final int INDEX_AT = NUMBER_AT + Long.BYTES;

  private final byte letter;
  private final int rowSize;

  Notes(char letter, int rowSize) {
    this.letter = (byte) letter;
    this.rowSize = rowSize;
  }

  /** Those that have a note of this kind. */
  Set<Long> connections(Step step) {
    Set<Long> found = new HashSet<>();
    for (Step.Row row : step.rows(Arrays.copyOf(key(0, 0, 0), CONNECTION_AT))) {
      found.add(ByteBuffer.wrap(row.key()).getLong(CONNECTION_AT));
    }
    return found;
  }

  SortedMap<Long, byte[]> list(Step step, long connection) {
    SortedMap<Long, ByteArrayOutputStream> parts = new TreeMap<>();
    for (Step.Row row : step.rows(Arrays.copyOf(key(connection, 0, 0), NUMBER_AT))) {
      long number = ByteBuffer.wrap(row.key()).getLong(NUMBER_AT);
      parts.computeIfAbsent(number, unused -> new ByteArrayOutputStream()).writeBytes(row.value());
    }
    SortedMap<Long, byte[]> notes = new TreeMap<>();
    parts.forEach((number, bytes) -> notes.put(number, bytes.toByteArray()));
    return notes;
  }

  void put(Step step, long connection, long number, byte[] note) {
    for (int index = 0; index < rowsFor(note); index++) {
      int from = index * rowSize;
      byte[] part = Arrays.copyOfRange(note, from, from + Math.min(rowSize, note.length - from));
      step.put(key(connection, number, index), part, null);
    }
  }

  void take(Step step, long connection, long number, byte[] note) {
    for (int index = 0; index < rowsFor(note); index++) step.take(key(connection, number, index));
  }

  void takeAll(Step step, long connection) {
    list(step, connection).forEach((number, note) -> take(step, connection, number, note));
  }

  private int rowsFor(byte[] note) { return Math.max(1, -Math.floorDiv(-note.length, rowSize)); }

  private byte[] key(long connection, long number, int index) {
    ByteBuffer key = ByteBuffer.allocate(INDEX_AT + Integer.BYTES).put(PREFIX).put(letter);
    return key.putLong(connection).putLong(number).putInt(index).array();
  }
}
