package holdfast.internal;

import holdfast.Steps;
import java.net.InetSocketAddress;
import java.util.function.BiFunction;

/** Gives Netty's channel the look-ups of holdfast/steps_layer.h, outside the public API. */
public final class Lookups {
  private static volatile BiFunction<Steps, Long, InetSocketAddress> addresses;
  private static volatile BiFunction<Steps, Long, Long> counts;

  private Lookups() {}

  /** Steps calls this as its class is initialized. */
  public static void connect(
      BiFunction<Steps, Long, InetSocketAddress> local, BiFunction<Steps, Long, Long> uncommitted) {
    addresses = local;
    counts = uncommitted;
  }

  public static InetSocketAddress local(Steps steps, long connection) {
    return addresses.apply(steps, connection);
  }

  public static long uncommitted(Steps steps, long connection) {
    return counts.apply(steps, connection);
  }
}
