package holdfast.internal;

/** Counts the states and rows that each thread has written, so that Netty's channel sees whose. */
public final class Saves {
  private static final ThreadLocal<long[]> COUNT = ThreadLocal.withInitial(() -> new long[1]);

  private Saves() {}

  public static void add() { COUNT.get()[0]++; }

  public static long count() { return COUNT.get()[0]; }
}
