package holdfast.netty;

import static java.nio.charset.StandardCharsets.UTF_8;

import holdfast.Step;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;

/**
 * The strings of bytes that the channel keeps for a connection, in rows of the table.
 *
 * <p>A key is {@link Step#RESERVED}, the kind's letter, the connection, the note's number and the
 * row's index in the note, all big-endian. A note's last row is the first that is not full.
 */
enum Notes {
  /** From release 0.4.0. It is empty, and says that a decoder had input only in its fields. */
  HOLDING('g', 0),
  /** The kept fields and attributes. Release 0.4.0 takes this for the note above. */
  FIELDS('g', 1),
  /** The handlers that steps have added or removed. */
  HANDLERS('h', 0),
  /** It is empty, and says that the connection has made a process give up. */
  FAILED('f', 0),
  /** It is empty, and says that channelInactive has taken effect before the CLOSED step. */
  INACTIVE('i', 0);

  static final int CONNECTION_AT = Step.RESERVED.length() + 1;
  static final int NUMBER_AT = CONNECTION_AT + Long.BYTES;
  private static final int ROW_SIZE = 1 << 20;

  private final byte[] prefix;
  private final long number;

  Notes(char letter, long number) {
    this.prefix = (Step.RESERVED + letter).getBytes(UTF_8);
    this.number = number;
  }

  /** Those that have a note of this kind. */
  Set<Long> connections(Step step) {
    Set<Long> found = new HashSet<>();
    for (Step.Row row : step.rows(prefix)) {
      ByteBuffer key = ByteBuffer.wrap(row.key());
      if (key.getLong(NUMBER_AT) == number) found.add(key.getLong(CONNECTION_AT));
    }
    return found;
  }

  /** Null if there is none. */
  byte[] get(Step step, long connection) {
    var note = new ByteArrayOutputStream(0);
    for (int index = 0; true; index++) {
      byte[] row = step.get(key(connection, index));
      if (row == null && index == 0) return null;
      if (row != null) note.writeBytes(row);
      if (row == null || row.length < ROW_SIZE) return note.toByteArray();
    }
  }

  void put(Step step, long connection, byte[] note) {
    int rows = note.length / ROW_SIZE + 1;
    for (int index = 0; index < rows; index++) {
      int from = index * ROW_SIZE;
      byte[] part = Arrays.copyOfRange(note, from, from + Math.min(ROW_SIZE, note.length - from));
      step.put(key(connection, index), part, null);
    }
    removeFrom(step, connection, rows);
  }

  void remove(Step step, long connection) { removeFrom(step, connection, 0); }

  private void removeFrom(Step step, long connection, int first) {
    int index = first;
    while (step.take(key(connection, index)) != null) index++;
  }

  private byte[] key(long connection, int index) {
    ByteBuffer key = ByteBuffer.allocate(NUMBER_AT + Long.BYTES + Integer.BYTES).put(prefix);
    return key.putLong(connection).putLong(number).putInt(index).array();
  }
}
