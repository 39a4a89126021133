package holdfast.internal;

import holdfast.Step;
import java.util.List;
import java.util.function.Function;

/** Tells Netty's channel which connections a step has closed or aborted, outside the public API. */
public final class Closes {
  private static volatile Function<Step, List<Long>> reader;

  private Closes() {}

  /** Step calls this as its class is initialized. */
  public static void readWith(Function<Step, List<Long>> given) { reader = given; }

  public static List<Long> of(Step step) { return reader.apply(step); }
}
