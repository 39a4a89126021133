package holdfast;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;

/** Where each message ends. It is immutable, and {@link Steps#open} checks it. */
public final class Framing {
  /** How a length differs from a big-endian binary count of the body's bytes. */
  public enum Flag {
    /** It is in decimal digits. */
    ASCII,
    LITTLE_ENDIAN,
    /** It counts the header too. */
    INCLUSIVE
  }

  /** A framing of your own. It runs on the library's thread, so it must not block. */
  @FunctionalInterface
  public interface Rule {
    /**
     * Returns the size of the message that {@code input} starts with, which may be more than has
     * arrived, or zero if it cannot tell yet. A negative result or an exception resets the session.
     * An error such as OutOfMemoryError ends serving, with the sessions held.
     * The result must depend on the bytes alone. Keep neither the buffer nor a view of it.
     */
    int measure(ByteBuffer input);
  }

  private interface Setter {
    void set(long options, boolean upstream, int limit, List<Long> retained);
  }

  private final Setter setter;
  private final int limit;

  private Framing(Setter setter, int limit) {
    this.setter = setter;
    this.limit = limit;
  }

  /** Each message starts with a length of 2 or 4 bytes. */
  public static Framing length(int width, Flag... flags) { return length(width, 0, 0, flags); }

  /** The length is at {@code offset}. The header ends after it, or at a larger headerSize. */
  public static Framing length(int width, int offset, int headerSize, Flag... flags) {
    if (offset < 0 || headerSize < 0) throw new IllegalArgumentException("a size is negative");
    int all = 0;
    for (Flag flag : flags) all |= 1 << flag.ordinal();
    int bits = all;
    Setter setter = (options, upstream, limit, retained) -> {
      Native.frameByLength(options, upstream, limit, width, offset, headerSize, bits);
    };
    return new Framing(setter, 0);
  }

  /** Each message ends with these bytes. */
  public static Framing delimiter(byte[] delimiter) {
    byte[] copy = delimiter.clone();
    Setter setter = (options, upstream, limit, retained) -> {
      Native.frameByDelimiter(options, upstream, limit, copy);
    };
    return new Framing(setter, 0);
  }

  public static Framing lines() { return delimiter(new byte[] {'\n'}); }

  public static Framing function(Rule rule) {
    Objects.requireNonNull(rule);
    Setter setter = (options, upstream, limit, retained) -> {
      long reference = Native.retain(rule);
      retained.add(reference);
      Native.frameByRule(options, upstream, limit, reference);
    };
    return new Framing(setter, 0);
  }

  /** The same framing with a longest message other than 1 MiB. A longer one resets its session. */
  public Framing limit(int bytes) {
    if (bytes <= 0) throw new IllegalArgumentException("the limit must be positive");
    return new Framing(setter, bytes);
  }

  void applyTo(long options, boolean upstream, List<Long> retained) {
    setter.set(options, upstream, limit, retained);
  }
}
