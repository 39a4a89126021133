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
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Finds the kept objects that timers and listeners have captured, in whatever they have
 * wrapped them. After a restart those are new objects, which must give way to the stored ones. For
 * the event loop.
 */
final class Captures {
  /** A search takes the nearest objects first, so only a large service reaches this limit. */
  private static final int MOST_OBJECTS = 1 << 15;
  /** An array with more members is a cache's. */
  private static final int MOST_MEMBERS = 1024;

  /**
   * An object, a hash of the fields that have led to it, and the set or map that it is a part of.
   * What two sessions reach through the same fields is a service, which is searched only once.
   */
  private record Visit(Object object, int path, Object table) {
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
    Search search = new Search(storedFor.values(), each -> storedFor.getOrDefault(each, each));
    search.run(holders);
    search.handlers.forEach(handler -> Aliases.redirect(handler, storedFor));
  }

  /**
   * @param kept all the kept objects, each with the name of its field
   * @param unplaced those that a restart could not match with the ones that it makes
   * @throws Refusal if one of the latter has been captured
   */
  void requireNone(List<Object> holders, Map<Object, String> kept, Set<Object> unplaced) {
    if (unplaced.isEmpty()) return;
    UnaryOperator<Object> requirePlace = each -> {
      if (!unplaced.contains(each)) return each;
      String what = kept.get(each) + " has a " + each.getClass().getName();
      throw new Refusal(what + " that is captured, and that a restart could not tell from others."
          + " Keep it in a field too, or under a literal name");
    };
    Search search = new Search(kept.keySet(), requirePlace);
    search.run(holders);
    search.handlers.forEach(handler -> Aliases.visit(handler, requirePlace));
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
    /** Those that it has met, which are left to {@link Aliases}. */
    private final Set<Object> handlers = identitySet();
    private final Set<Object> changedTables = identitySet();

    /** It does not enter the {@code kept} objects. */
    Search(Collection<Object> kept, UnaryOperator<Object> replacement) {
      this.replacement = replacement;
      seen.addAll(kept);
    }

    void run(List<Object> holders) {
      Visit root = new Visit(null, 0, null);
      holders.forEach(holder -> follow(holder, holder.getClass().hashCode(), root));
      for (int left = MOST_OBJECTS; left > 0 && !waiting.isEmpty(); left--) enter(waiting.poll());
      changedTables.forEach(Captures::rehash);
    }

    private void enter(Visit visit) {
      Object object = visit.object;
      if (object instanceof Object[] array && !isCache(array)) {
        for (int i = 0; i < array.length; i++) {
          Object item = array[i];
          Object next = follow(item, 1, visit);
          if (next != item) array[i] = next;
        }
      }
      for (Field field : References.of(object)) {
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
        if (from.table != null) changedTables.add(from.table);
      } else if (object instanceof ChannelHandler) {
        if (mayHoldAny(object)) handlers.add(object);
      } else if (mayHoldAny(object) && seen.add(object)) {
        Object table = object instanceof Set || object instanceof Map ? object : from.table;
        Visit visit = new Visit(object, 31 * from.path + step, table);
        if (isFirst(visit)) waiting.add(visit);
      }
      return next;
    }
  }

  private static boolean isCache(Object[] array) {
    return Stream.of(array).filter(Objects::nonNull).skip(MOST_MEMBERS).findAny().isPresent();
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
