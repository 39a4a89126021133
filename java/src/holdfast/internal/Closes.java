package holdfast.internal;

import holdfast.Step;
import java.util.List;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;

/** What Netty's channel needs of a step's ways to end a connection, outside the public API. */
public final class Closes {
  private static volatile Function<Step, List<Long>> reader;
  private static volatile ObjLongConsumer<Step> breaker;

  private Closes() {}

  /** Step calls this as its class is initialized. */
  public static void connect(Function<Step, List<Long>> read, ObjLongConsumer<Step> breakOff) {
    reader = read;
    breaker = breakOff;
  }

  /** The connections that the step has closed or aborted. */
  public static List<Long> of(Step step) { return reader.apply(step); }

  /** As holdfast_step_break_off(). */
  public static void breakOff(Step step, long connection) { breaker.accept(step, connection); }
}
