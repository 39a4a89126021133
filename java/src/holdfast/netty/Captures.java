package holdfast.netty;

import io.netty.channel.ChannelHandler;
import java.lang.reflect.Field;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Finds the kept objects that handlers, timers and listeners have captured, in whatever they have
 * wrapped them. After a restart those are new objects, which must give way to the stored ones. For
 * the event loop.
 */
final class Captures {
  /** A search takes the nearest objects first, so only a large service reaches this limit. */
  private static final int MOST_OBJECTS = 1 << 15;
  /** A longer array is a cache's. The second limit is for what a handler leads to. */
  private static final int LONGEST_ARRAY = 1024;
  private static final int LONGEST_OF_A_HANDLER = 16;

  /**
   * An object, a hash of the fields that have led to it, and the set or map that it is a part of.
   * What two sessions reach through the same fields is a service, which is searched only once.
   */
  private record Visit(Object object, int path, Object table, boolean isOfHandler) {
    @Override
    public boolean equals(Object other) {
      return other instanceof Visit visit && visit.object == object && visit.path == path;
    }

    @Override
    public int hashCode() {
      return System.identityHashCode(object) ^ path;
    }
  }

  private Set<Visit> recent = new HashSet<>();
  private Set<Visit> older = Set.of();

  /** @throws Refusal if a new object is a key of a table that cannot be changed */
  void redirect(List<Object> holders, Map<Object, Object> storedFor) {
    if (storedFor.isEmpty()) return;
    new Search(storedFor.values(), each -> storedFor.getOrDefault(each, each)).run(holders);
  }

  /**
   * @param kept all the kept objects, each with the name of its field
   * @param unplaced those that a restart could not match with the ones that it makes
   * @throws Refusal if one of the latter has been captured
   */
  void requireNone(List<Object> holders, Map<Object, String> kept, Set<Object> unplaced) {
    if (unplaced.isEmpty()) return;
    new Search(kept.keySet(), each -> {
      if (!unplaced.contains(each)) return each;
      String what = kept.get(each) + " has a " + each.getClass().getName();
      throw new Refusal(what + " that is captured, and that a restart could not tell from others."
          + " Keep it in a field too, or under a literal name");
    }).run(holders);
  }

  /** Whether its fields are worth a look. */
  static boolean mayHoldAny(Object object) {
    try {
      return !Layout.isValue(object) && !Layout.of(object).isFixture && !(object instanceof Scope);
    } catch (LinkageError lacking) {
      return false;  // A library's class may have a field whose type is not installed.
    }
  }

  static Set<Object> identitySet() { return Collections.newSetFromMap(new IdentityHashMap<>()); }

  private static boolean isOwn(Class<?> type) {
    return type.getClassLoader() != null && !type.getName().startsWith("io.netty.");
  }

  private boolean isFirst(Visit visit) {
    if (recent.size() > MOST_OBJECTS) {
      older = recent;
      recent = new HashSet<>();
    }
    return recent.add(visit) && !older.contains(visit);
  }

  private final class Search {
    private final UnaryOperator<Object> replacement;
    private final Set<Object> seen = identitySet();
    private final Queue<Visit> waiting = new ArrayDeque<>();
    /** A handler's fields have its services, so they come last, and no table there is entered. */
    private final Set<Object> seenOfHandlers = identitySet();
    private final Queue<Visit> waitingOfHandlers = new ArrayDeque<>();
    private final Set<Object> changedTables = identitySet();

    /** It does not enter the {@code kept} objects. */
    Search(Collection<Object> kept, UnaryOperator<Object> replacement) {
      this.replacement = replacement;
      seen.addAll(kept);
      seenOfHandlers.addAll(kept);
    }

    void run(List<Object> holders) {
      Visit root = new Visit(null, 0, null, false);
      holders.forEach(holder -> follow(holder, holder.getClass().hashCode(), root));
      for (Queue<Visit> queue : List.of(waiting, waitingOfHandlers)) {
        for (int left = MOST_OBJECTS; left > 0 && !queue.isEmpty(); left--) enter(queue.poll());
      }
      changedTables.forEach(Captures::rehash);
    }

    private void enter(Visit visit) {
      Object object = visit.object;
      int longest = visit.isOfHandler ? LONGEST_OF_A_HANDLER : LONGEST_ARRAY;
      if (object instanceof Object[] array && array.length <= longest) {
        for (int i = 0; i < array.length; i++) {
          Object item = array[i];
          Object next = follow(item, 1, visit);
          if (next != item) array[i] = next;
        }
      }
      for (Field field : References.of(object)) {
        if (visit.isOfHandler && !isOwn(field.getDeclaringClass())) continue;
        Object value = References.read(object, field);
        Object next = follow(value, field.hashCode(), visit);
        if (next != value) References.write(object, field, next);
      }
    }

    /** Returns what is to take the object's place. */
    private Object follow(Object object, int step, Visit from) {
      if (object == null) return null;
      Object next = replacement.apply(object);
      if (next != object) {
        if (from.table != null && !from.isOfHandler) changedTables.add(from.table);
      } else if (mayHoldAny(object)) {
        Object table = object instanceof Set || object instanceof Map ? object : from.table;
        boolean isOfHandler = from.isOfHandler || object instanceof ChannelHandler;
        add(new Visit(object, 31 * from.path + step, table, isOfHandler));
      }
      return next;
    }

    private void add(Visit visit) {
      if ((visit.isOfHandler ? seenOfHandlers : seen).add(visit.object) && isFirst(visit))
        (visit.isOfHandler ? waitingOfHandlers : waiting).add(visit);
    }
  }

  /** A stored object has not the hash of the one that it has replaced. */
  private static void rehash(Object table) {
    Set<?> keys = table instanceof Map < ?, ? > map ? map.keySet() : (Set<?>) table;
    if (keys.stream().allMatch(keys::contains)) return;
    try {
      Snapshot.refill(table, Snapshot.members(table));
    } catch (UnsupportedOperationException fixed) {
      throw new Refusal("a " + table.getClass().getName() + " has captured a kept object as a key,"
              + " and cannot be given the stored one. Use a list",
          fixed);
    }
  }
}
