package holdfast.netty;

import io.netty.util.AttributeKey;
import java.io.Serializable;
import java.lang.reflect.Field;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Where the kept objects were when the pipeline was built, for those that were made then. A restart
 * makes them again, and this says which stored object each of the new ones stands for.
 */
final class Origins {
  /** The two times at which they are noted: as a handler is added, and as that step ends. */
  static final String MADE = "made ";
  static final String OPENED = "opened ";

  /** Begins the name of a remark for {@link #held}. */
  private static final String HELD = "held ";

  /** Ends a second place, for a map's member whose key the replay may compute differently. */
  private static final String BY_RANK = " by rank";

  /** Begins the place of a member that cannot be told from the others, and of all that it has. */
  private static final String NOWHERE = "?";

  /** How a map's members are known: by any key, by none, or by those that are surely no others. */
  private enum Keys { ANY, NONE, LITERAL }

  private final Map<String, Object> byPlace = new HashMap<>(0);
  /** Those that a replay is sure to make in the same place, until their step has committed. */
  private Set<Object> sure;
  /** What each field was first given, if a timer or listener has that in a variable. */
  private final Map<String, Object> held = new HashMap<>(0);

  /** Notes what the slots lead to. It passes over those objects, which are stored ones. */
  synchronized void note(String time, List<Slot> slots, Set<Object> stored) {
    Set<Object> known = Captures.identitySet();
    known.addAll(byPlace.values());
    Predicate<Object> isNew = object -> !known.contains(object) && !stored.contains(object);
    Function<Keys, Map<Object, String>> places = keys -> {
      Walk walk = new Walk(isNew, true, keys);
      slots.forEach(slot -> walk.inFields.putIfAbsent(slot.get(), time + slot.name()));
      slots.forEach(slot -> walk.enter(time + slot.name(), slot.get()));
      walk.found.keySet().removeIf(isNew.negate());
      walk.found.values().removeIf(place -> place.startsWith(NOWHERE));
      return walk.found;
    };
    Map<Object, String> first = places.apply(Keys.ANY);
    first.forEach((object, place) -> byPlace.put(place, object));
    boolean isPlain = first.values().stream().noneMatch(it -> it.contains("[") || it.contains("/"));
    if (sure == null) sure = Captures.identitySet();
    sure.addAll((isPlain ? first : places.apply(Keys.LITERAL)).keySet());
    slots.forEach(slot -> sure.add(slot.get()));
    if (isPlain) return;
    places.apply(Keys.NONE).forEach((object, place) -> {
      if (!place.equals(first.get(object))) byPlace.put(place + BY_RANK, object);
    });
  }

  /** Forgets what was noted for fields that the channel no longer has. */
  synchronized void noteHeld(Map<String, Object> values, Set<String> fields) {
    held.keySet().retainAll(fields);
    held.putAll(values);
  }

  /** What was noted for that field, or null. */
  synchronized Object held(String field) { return held.get(field); }

  /** The places of those objects, as remarks to be stored with them. */
  synchronized Map<String, Object> among(Set<Object> kept) {
    Map<String, Object> remarks = new HashMap<>(byPlace);
    held.forEach((field, object) -> remarks.put(HELD + field, object));
    remarks.values().removeIf(object -> !kept.contains(object) && !Layout.isValue(object));
    return remarks;
  }

  /** Those of the objects that can change and have no sure place. */
  synchronized Set<Object> lacking(Set<Object> kept) {
    Set<Object> rest = Captures.identitySet();
    rest.addAll(kept);
    if (sure != null) sure.forEach(rest::remove);
    rest.removeIf(Fields::isConstant);
    return rest;
  }

  synchronized void retain(Set<Object> kept) {
    sure = null;
    byPlace.values().removeIf(each -> !kept.contains(each));
    held.values().removeIf(each -> !kept.contains(each) && !Layout.isValue(each));
  }

  /** Takes over the stored places. Returns the stored object for each new one that has one. */
  synchronized Map<Object, Object> load(Map<String, Object> remarks) {
    Map<Object, Object> storedFor = new IdentityHashMap<>();
    remarks.forEach((place, stored) -> {
      if (place.startsWith(HELD) && !(stored instanceof Stored.Unreadable))
        held.put(place.substring(HELD.length()), stored);
      if (!place.startsWith(MADE) && !place.startsWith(OPENED)) return;
      Object made = byPlace.put(place, stored);
      if (made == null || made.getClass() != stored.getClass()) return;
      if (!place.endsWith(BY_RANK) || !storedFor.containsKey(made)) storedFor.put(made, stored);
    });
    return storedFor;
  }

  /** For what release 0.5.0 stored, whose objects are taken to be where they were made. */
  synchronized Map<String, Object> presume(List<Slot> slots) {
    Map<String, Object> remarks = new HashMap<>();
    for (Slot slot : slots) {
      Walk walk = new Walk(object -> true, false, Keys.ANY);
      walk.enter(slot.name(), slot.get());
      walk.found.forEach((object, place) -> {
        remarks.put(OPENED + place, object);
        // Otherwise the handler may have been made with a stand-in that all sessions share.
        if (slot.isFinal()) remarks.put(MADE + place, object);
      });
    }
    remarks.keySet().retainAll(byPlace.keySet());
    return remarks;
  }

  /** A copy is interned, since a computed text would itself become the pool's. */
  static boolean isLiteral(Object key) {
    if (!(key instanceof String text) || text.isEmpty()) return key instanceof Enum;
    return new String(text).intern() == key || AttributeKey.exists(text);
  }

  /**
   * Names the place of each object. A replay may add to a collection that has been loaded, so a
   * member is known by its rank among the new ones, unless it has a name.
   */
  private static final class Walk {
    private final Map<Object, String> found = new IdentityHashMap<>();
    /** A kept field is its object's place, whatever else leads to that first. */
    private final Map<Object, String> inFields = new IdentityHashMap<>();
    private final Predicate<Object> isNew;
    private final boolean trustsOrder;
    private final Keys keys;

    Walk(Predicate<Object> isNew, boolean trustsOrder, Keys keys) {
      this.isNew = isNew;
      this.trustsOrder = trustsOrder;
      this.keys = keys;
    }

    void enter(String path, Object object) {
      String place = inFields.getOrDefault(object, path);
      if (Fields.isConstant(object) || found.putIfAbsent(object, place) != null) return;
      if (object instanceof Map<?, ?> map) {
        enterMap(place, map);
      } else if (object instanceof Collection<?> items) {
        boolean isOrdered = items instanceof List || items instanceof Deque;
        enterNew(place, items.stream(), isOrdered && mayRank(items));
      } else if (object instanceof Object[] array) {
        enterNew(place, Stream.of(array), mayRank(array));
      } else if (object instanceof AtomicReference<?> cell) {
        enter(place + ".get", cell.get());
      }
      enterTheRest(object);
      if (!(object instanceof Serializable)) return;
      for (Field field : Layout.of(object).readable)
        enter(place + "." + field.getName(), Slot.read(object, field));
    }

    private void enterTheRest(Object object) {
      if (trustsOrder && (object instanceof Map || object instanceof Collection))
        Stream.of(Snapshot.members(object)).filter(isNew).forEach(each -> enter(NOWHERE, each));
    }

    /** A replay may add fewer members to a container that has been loaded than it first got. */
    private boolean mayRank(Object container) { return keys == Keys.ANY || isNew.test(container); }

    /** A key that is no name may have been computed from what was loaded. */
    private void enterMap(String place, Map<?, ?> map) {
      if (keys != Keys.ANY
          || map.keySet().stream().noneMatch(key -> key instanceof String || key instanceof Enum))
        enterNew(place, map.values().stream(), false);
      map.forEach((key, value) -> {
        if (keys == Keys.ANY ? Layout.isValue(key) : keys == Keys.LITERAL && isLiteral(key))
          enter(place + "[" + key + "]", value);
      });
    }

    private void enterNew(String place, Stream<?> members, boolean isOrdered) {
      List<?> added = members.filter(each -> !Fields.isConstant(each)).filter(isNew).toList();
      if (added.size() > 1 && !(isOrdered && trustsOrder)) return;
      String among = added.size() > 1 ? "/" + added.size() : "";
      for (int i = 0; i < added.size(); i++) enter(place + "#" + i + among, added.get(i));
    }
  }
}
