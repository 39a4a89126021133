package holdfast.netty;

import io.netty.util.AttributeKey;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Says what becomes of state that no field's declaration covers. It holds for the whole JVM. */
public final class Declare {
  private static final Map<String, Boolean> IS_KEPT = new ConcurrentHashMap<>();
  private static final Set<String> DROPPED = ConcurrentHashMap.newKeySet();
  private static volatile boolean keepsAttributes;

  private Declare() {}

  /** The key of an attribute that is treated like a {@link Kept} field. */
  public static <T> AttributeKey<T> keptAttribute(String name) {
    keepsAttributes = true;
    return attribute(name, true);
  }

  /** The key of an attribute that a restart empties, and that an undone step does not set back. */
  public static <T> AttributeKey<T> transientAttribute(String name) {
    return attribute(name, false);
  }

  /** Lets this release discard the stored values of a field that it no longer keeps. */
  public static void dropped(String field) { DROPPED.add(field); }

  /** Null if it has not been declared. */
  static Boolean isKept(AttributeKey<?> key) { return IS_KEPT.get(key.name()); }

  static boolean keepsAttributes() { return keepsAttributes; }

  static boolean isDropped(String field) { return DROPPED.contains(field); }

  private static <T> AttributeKey<T> attribute(String name, boolean isKept) {
    if (IS_KEPT.computeIfAbsent(name, unused -> isKept) != isKept)
      throw new IllegalArgumentException(name + " is declared as both kept and transient");
    return AttributeKey.valueOf(name);
  }
}
