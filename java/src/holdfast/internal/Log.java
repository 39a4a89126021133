package holdfast.internal;

import java.lang.System.Logger.Level;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * The jar's warnings. A logger blocks while nobody reads the log, so it is called on a thread that
 * lives while warnings wait. Programs should not use this class.
 */
public final class Log {
  private static final int MOST_WAITING = 256;
  private static final int DRAIN_MILLIS = 1000;

  private record Warning(String what, Throwable cause) {}

  private static final Queue<Warning> WAITING = new ArrayDeque<>();
  private static long dropped;
  private static boolean writing;
  private static volatile Thread writer;

  private Log() {}

  /** The cause may be null. */
  public static synchronized void warn(String what, Throwable cause) {
    if (WAITING.size() < MOST_WAITING) {
      WAITING.add(new Warning(what, cause));
    } else {
      dropped++;
    }
    if (writing && writer.isAlive()) return;
    writing = true;
    writer = new Thread(Log::write, "holdfast-log");
    writer.setDaemon(true);
    writer.start();
  }

  /** Waits a little for the warnings to be written, since the process may be ending. */
  public static void drain() {
    try {
      if (writer != null) writer.join(DRAIN_MILLIS);
    } catch (InterruptedException interrupt) {
      Thread.currentThread().interrupt();
    }
  }

  private static void write() {
    for (Warning next = take(); next != null; next = take()) {
      System.getLogger("holdfast").log(Level.WARNING, next.what, next.cause);
    }
  }

  private static synchronized Warning take() {
    if (WAITING.isEmpty() && dropped > 0) {
      WAITING.add(new Warning(dropped + " warnings did not fit in the log", null));
      dropped = 0;
    }
    writing = !WAITING.isEmpty();
    return WAITING.poll();
  }
}
