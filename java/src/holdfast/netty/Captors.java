package holdfast.netty;

import io.netty.channel.ChannelHandler;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The timers and listeners that one step has set, and that a restart sets again. One that has a
 * kept value in a variable of its own would then have what the replay has computed, and not what is
 * stored. Only those variables are looked at. See journal/netty-values.md. For any thread.
 */
final class Captors {
  private final List<Object> all = new ArrayList<>(0);

  /** The current step, if there is one, has been given that task or listener. */
  static void note(Object captor) {
    Scope scope = Scope.current();
    if (scope == null || scope.isOfStandIn()) return;
    boolean isRepeated =
        scope.cause() == Scope.Cause.OPENED || Scope.isReplaying() || Context.isAddingHandler();
    if (isRepeated) scope.captors().add(captor);
  }

  /** @throws Refusal with the name of a field or attribute whose value one of them has captured */
  synchronized void requireNoneHas(List<Slot> kept) {
    if (all.isEmpty()) return;
    Map<Object, String> names = new IdentityHashMap<>();
    for (Slot slot : kept) {
      slot.forEachValue((name, value) -> {
        if (canBeTraced(value)) names.put(value, name);
      });
    }
    if (names.isEmpty()) return;
    Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    for (Object captor : all) require(captor, names, seen);
  }

  private synchronized void add(Object captor) { all.add(captor); }

  private static void require(Object captor, Map<Object, String> names, Set<Object> seen) {
    if (captor instanceof ChannelHandler || !seen.add(captor)) return;
    for (Object value : Slot.readAll(captor)) {
      if (names.containsKey(value)) {
        throw new Refusal("a timer or listener in " + captor.getClass().getNestHost().getName()
            + " has captured the value of " + names.get(value)
            + ", and would have another after a"
            + " restart. Let it read the field or attribute when it runs");
      }
      Class<?> type = value.getClass();
      if (type.isHidden() || type.isAnonymousClass()) require(value, names, seen);
    }
  }

  /** Unrelated variables share the JDK's small numbers, empty collections and literal texts. */
  private static boolean canBeTraced(Object value) {
    // The copy is what joins the pool if the text is no literal.
    if (value instanceof String text)
      return !text.isEmpty() && String.valueOf(text.toCharArray()).intern() != text;
    if (value == null || value instanceof Enum || value instanceof Class) return false;
    if (Values.isFixedCollection(value)) return Values.members(value).length > 0;
    return !value.getClass().getPackageName().equals("java.lang");
  }
}
