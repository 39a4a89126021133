package holdfast.netty;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;

/**
 * What an object and those nearest to it held at one time, in fields of every kind. Unlike a
 * {@link Snapshot} it can be taken of anything, and can set nothing back.
 */
final class Imprint {
  /** Only a service is larger, and each message that refers to one pays for this many. */
  private static final int MOST_VALUES = 1024;

  /** The numbers are an array of some primitive type. */
  private record Held(Object[] references, Object numbers) {
    static Held by(Object object) {
      if (object instanceof Object[] array) return new Held(array.clone(), null);
      if (object.getClass().isArray()) return new Held(new Object[0], Snapshot.copyOf(object));
      return new Held(
          References.of(object).stream().map(it -> References.read(object, it)).toArray(),
          References.numbersOf(object));
    }

    boolean isLike(Held other) {
      return Objects.deepEquals(numbers, other.numbers)
          && Arrays.equals(references, other.references, (a, b) -> Snapshot.isSame(a, b) ? 0 : 1);
    }
  }

  private final Map<Object, Held> objects = new IdentityHashMap<>(4);

  Imprint(Object root) {
    Queue<Object> waiting = new ArrayDeque<>();
    if (Captures.mayHoldAny(root)) waiting.add(root);
    for (int left = MOST_VALUES; left > 0 && !waiting.isEmpty();) {
      Object object = waiting.poll();
      int size = References.sizeOf(object);
      if (objects.containsKey(object) || size > left) continue;
      left -= size;
      Held held = Held.by(object);
      objects.put(object, held);
      Arrays.stream(held.references).filter(Captures::mayHoldAny).forEach(waiting::add);
    }
  }

  boolean hasChanged() {
    return !objects.entrySet().stream().allMatch(it -> it.getValue().isLike(Held.by(it.getKey())));
  }
}
