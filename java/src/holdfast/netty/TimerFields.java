package holdfast.netty;

import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** The handlers' fields in which one step may set or cancel a timer, and what they held before. */
final class TimerFields {
  private Map<Slot, Object> before;
  /** The channel whose handler the step has last asked a pipeline for. */
  private volatile PipedChannel fetched;

  /** The step is about to use that handler. */
  void watch(Context context) {
    for (Slot slot : context.fields().timers()) before(slot);
  }

  void noteFetched(Context context) {
    fetched = context.owner();
    watch(context);
  }

  synchronized Object before(Slot slot) {
    if (before == null) before = new IdentityHashMap<>(4);
    if (!before.containsKey(slot)) before.put(slot, slot.get());
    return before.get(slot);
  }

  /** Those of these channels, which may be null, and of any other that the step is working on. */
  List<Slot> near(PipedChannel one, PipedChannel other) {
    return Stream.of(one, other, Context.callingChannel(), fetched)
        .filter(Objects::nonNull)
        .distinct()
        .flatMap(channel -> channel.slots(Fields::timers).stream())
        .toList();
  }
}
