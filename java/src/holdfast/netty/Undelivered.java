package holdfast.netty;

import holdfast.Step;
import java.util.Locale;

/** The rows that keep the messages of a session which the channel has reset. */
final class Undelivered {
  private static final String PREFIX = "holdfast/undelivered/";

  private Undelivered() {}

  /** The key is like the library's for the messages behind this one. */
  static void keep(Step message) {
    String key = String.format(Locale.ROOT, "%s%s/%020d", PREFIX,
        Long.toUnsignedString(message.connection()), message.sequence());
    message.put(key, message.bytes(), null);
  }
}
