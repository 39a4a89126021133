package holdfast.netty;

import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Set;

/**
 * Which channel keeps each object. A restart would give each of two channels its own copy, so they
 * may share only what cannot change. For the event loop alone.
 */
final class Owners {
  private final Map<Object, Object> ownerOf = new IdentityHashMap<>();
  private final Map<Object, Set<Object>> objectsOf = new IdentityHashMap<>();

  /**
   * These objects, each with the name of its field, replace those that the owner had.
   *
   * @throws Refusal if another has one of them
   */
  void assign(Object owner, Map<Object, String> objects) {
    objects.forEach((object, name) -> {
      if (ownerOf.getOrDefault(object, owner) == owner || Fields.isConstant(object)) return;
      throw new Refusal(name + " holds a " + object.getClass().getName()
          + " that another channel keeps too. Copy it, or keep what sessions share in rows");
    });
    release(owner);
    objects.keySet().forEach(object -> ownerOf.put(object, owner));
    objectsOf.put(owner, objects.keySet());
  }

  void release(Object owner) {
    Set<Object> objects = objectsOf.remove(owner);
    if (objects != null) objects.forEach(ownerOf::remove);
  }
}
