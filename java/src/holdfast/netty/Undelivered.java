package holdfast.netty;

import holdfast.Step;
import holdfast.internal.Log;
import java.util.Locale;

/** The rows that keep the messages of a session which the channel has reset. */
final class Undelivered {
  private static final String PREFIX = "holdfast/undelivered/";
  /** Anyone who can connect could otherwise fill the store with junk. */
  private static final long ROOM_FOR_STRANGERS = 4 << 20;
  private static final long ROW_OVERHEAD = 1 << 10;

  private Undelivered() {}

  /** The key is like the library's for the messages behind this one. */
  static void keep(Step message) {
    String key = String.format(Locale.ROOT, "%s%s/%020d", PREFIX,
        Long.toUnsignedString(message.connection()), message.sequence());
    message.put(key, message.bytes(), null);
  }

  /** For a terminal that has never sent a sound message. */
  static boolean hasRoomFor(HoldfastChannel stranger) {
    try (Step step = stranger.parent().steps().begin()) {
      long used =
          step.rows(PREFIX).stream().mapToLong(row -> ROW_OVERHEAD + row.value().length).sum();
      if (used < ROOM_FOR_STRANGERS) return true;
    }
    Log.warn(
        "The input of " + stranger + " is dropped, since too many undelivered rows wait", null);
    return false;
  }
}
