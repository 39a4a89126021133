package holdfast.internal;

import holdfast.Steps;
import java.net.InetSocketAddress;

/** Gives Netty's channel the look-ups of holdfast/steps_layer.h, outside the public API. */
public final class Lookups {
  private static volatile Source source;

  /** Steps' side of the methods below. */
  public interface Source {
    InetSocketAddress local(Steps steps, long connection);
    void notePaused(Steps steps, long connection, boolean paused);
    long uncommitted(Steps steps, long connection);
    long stalledMillis(Steps steps, long connection);
    boolean isClosed(Steps steps, long connection);
  }

  private Lookups() {}

  /** Steps calls this as its class is initialized. */
  public static void connect(Source steps) { source = steps; }

  public static InetSocketAddress local(Steps steps, long connection) {
    return source.local(steps, connection);
  }

  public static void notePaused(Steps steps, long connection, boolean paused) {
    source.notePaused(steps, connection, paused);
  }

  public static long uncommitted(Steps steps, long connection) {
    return source.uncommitted(steps, connection);
  }

  public static long stalledMillis(Steps steps, long connection) {
    return source.stalledMillis(steps, connection);
  }

  public static boolean isClosed(Steps steps, long connection) {
    return source.isClosed(steps, connection);
  }
}
