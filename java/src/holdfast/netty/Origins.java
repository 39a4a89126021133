package holdfast.netty;

import java.io.Serializable;
import java.lang.reflect.Field;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Where the kept objects were when the pipeline was built, for those that were made then. A restart
 * makes them again, and this says which stored object each of the new ones stands for.
 */
final class Origins {
  /** The two times at which they are noted: as a handler is added, and as that step ends. */
  static final String MADE = "made ";
  static final String OPENED = "opened ";

  private final Map<String, Object> byPlace = new HashMap<>(0);

  /** Notes what the slots lead to. It passes over those objects, which are stored ones. */
  synchronized void note(String time, List<Slot> slots, Set<Object> stored) {
    Set<Object> known = Collections.newSetFromMap(new IdentityHashMap<>());
    known.addAll(byPlace.values());
    Map<Object, String> found = new IdentityHashMap<>();
    slots.forEach(slot -> walk(time + slot.name(), slot.get(), found));
    found.forEach((object, place) -> {
      if (!known.contains(object) && !stored.contains(object)) byPlace.put(place, object);
    });
  }

  /** The places of those objects, as remarks to be stored with them. */
  synchronized Map<String, Object> among(Set<Object> kept) {
    Map<String, Object> remarks = new HashMap<>(byPlace);
    remarks.values().removeIf(object -> !kept.contains(object));
    return remarks;
  }

  synchronized void retain(Set<Object> kept) {
    byPlace.values().removeIf(each -> !kept.contains(each));
  }

  /** Takes over the stored places. Returns the stored object for each new one that has one. */
  synchronized Map<Object, Object> load(Map<String, Object> remarks) {
    Map<Object, Object> storedFor = new IdentityHashMap<>();
    remarks.forEach((place, stored) -> {
      if (!place.startsWith(MADE) && !place.startsWith(OPENED)) return;
      Object made = byPlace.put(place, stored);
      if (made != null && made.getClass() == stored.getClass()) storedFor.put(made, stored);
    });
    return storedFor;
  }

  /** For what release 0.5.0 stored, whose objects are taken to be where they were made. */
  static Map<String, Object> presume(List<Slot> slots) {
    Map<String, Object> remarks = new HashMap<>();
    for (Slot slot : slots) {
      Map<Object, String> found = new IdentityHashMap<>();
      walk(slot.name(), slot.get(), found);
      found.forEach((object, place) -> {
        remarks.put(OPENED + place, object);
        // Otherwise the handler may have been made with a stand-in that all sessions share.
        if (slot.isFinal()) remarks.put(MADE + place, object);
      });
    }
    return remarks;
  }

  private static void walk(String place, Object object, Map<Object, String> found) {
    if (Fields.isConstant(object) || found.putIfAbsent(object, place) != null) return;
    walkMembers(place, object, found);
    if (!(object instanceof Serializable)) return;
    for (Field field : Layout.of(object).readable)
      walk(place + "." + field.getName(), Slot.read(object, field), found);
  }

  /** Items are counted from the end, since a restart may append to a list that it has loaded. */
  private static void walkMembers(String place, Object object, Map<Object, String> found) {
    if (object instanceof Map<?, ?> map) {
      map.forEach((key, value) -> {
        if (Layout.isValue(key)) walk(place + "[" + key + "]", value, found);
      });
    } else if (object instanceof List || object instanceof Deque || object instanceof Object[]) {
      Object[] items = object instanceof Object[] array ? array : Snapshot.members(object);
      for (int i = 0; i < items.length; i++) walk(place + (i - items.length), items[i], found);
    } else if (object instanceof AtomicReference<?> cell) {
      walk(place + ".get", cell.get(), found);
    }
  }
}
