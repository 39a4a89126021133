package holdfast.internal;

import holdfast.Steps;
import java.net.InetSocketAddress;
import java.util.function.BiFunction;

/** Gives Netty's channel the look-ups of holdfast/steps_layer.h, outside the public API. */
public final class Lookups {
  private static volatile BiFunction<Steps, Long, InetSocketAddress> addresses;
  private static volatile BiFunction<Steps, Long, Long> counts;
  private static volatile Pauses pauses;

  /** Steps' side of {@link #notePaused}. */
  public interface Pauses {
    void note(Steps steps, long connection, boolean paused);
  }

  private Lookups() {}

  /** Steps calls this as its class is initialized. */
  public static void connect(BiFunction<Steps, Long, InetSocketAddress> local,
      BiFunction<Steps, Long, Long> uncommitted, Pauses notePaused) {
    pauses = notePaused;
    addresses = local;
    counts = uncommitted;
  }

  public static InetSocketAddress local(Steps steps, long connection) {
    return addresses.apply(steps, connection);
  }

  public static void notePaused(Steps steps, long connection, boolean paused) {
    pauses.note(steps, connection, paused);
  }

  public static long uncommitted(Steps steps, long connection) {
    return counts.apply(steps, connection);
  }
}
