package holdfast.netty;

import holdfast.internal.Log;
import io.netty.util.AttributeKey;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** Says what becomes of state that no field's declaration covers. It holds for the whole JVM. */
public final class Declare {
  private static final Map<String, Boolean> IS_KEPT = new ConcurrentHashMap<>();
  /** As {@link Declarer} describes them, for the kept attributes that are declared or stored. */
  private static final Map<String, String> DECLARERS = new ConcurrentHashMap<>();
  /** The stored attributes that have drawn a warning. */
  private static final Set<String> DOUBTED = ConcurrentHashMap.newKeySet();
  private static final Set<String> DROPPED = ConcurrentHashMap.newKeySet();
  private static final Map<String, UnaryOperator<Object>> MIGRATIONS = new ConcurrentHashMap<>();
  private static final String DROPPED_PROPERTY = "holdfast.dropped";
  private static volatile boolean keepsAttributes;

  static {
    for (String name : System.getProperty(DROPPED_PROPERTY, "").split(",")) dropped(name.strip());
  }

  private Declare() {}

  /** The key of an attribute that is treated like a {@link Kept} field. */
  public static <T> AttributeKey<T> keptAttribute(String name) {
    keepsAttributes = true;
    if (!IS_KEPT.containsKey(name)) DECLARERS.put(name, Declarer.ofCaller());
    return attribute(name, true);
  }

  /** The key of an attribute that a restart empties, and that an undone step does not set back. */
  public static <T> AttributeKey<T> transientAttribute(String name) {
    return attribute(name, false);
  }

  /**
   * Lets this release discard the stored values of a field or attribute that it no longer keeps. An
   * operator can give such names, with commas between them, in the property holdfast.dropped.
   */
  public static void dropped(String field) { DROPPED.add(field); }

  /**
   * Says how a mutable object, which a release up to 0.6.0 has stored for that field or attribute,
   * becomes a value. Call it before bind(). docs/java.md lists the objects that need no function.
   */
  public static void migration(String field, UnaryOperator<Object> toValue) {
    MIGRATIONS.put(field, toValue);
  }

  /** Null if it has none. */
  static UnaryOperator<Object> migrationOf(String field) { return MIGRATIONS.get(field); }

  /** Null if it has not been declared. */
  static Boolean isKept(AttributeKey<?> key) { return IS_KEPT.get(key.name()); }

  /** Null if it is not known. */
  static String declarerOf(String attribute) { return DECLARERS.get(attribute); }

  /** Whether this release keeps a stored attribute. Release 0.5.0 stored no declarer. */
  static boolean claims(String attribute, String declarer, Supplier<List<ClassLoader>> loaders) {
    if (IS_KEPT.containsKey(attribute)) return IS_KEPT.get(attribute);
    if (isDropped(attribute)) return false;
    if (declarer == null) {
      if (DOUBTED.add(attribute)) {
        Log.warn("Sessions have the kept attribute " + attribute + ", which is not declared so far."
                + " If it has been renamed, its values are not in use",
            null);
      }
      return true;
    }
    if (declarer.equals(DECLARERS.get(attribute))) return true;
    if (!Declarer.mayDeclareLater(declarer, loaders.get()))
      return IS_KEPT.getOrDefault(attribute, false);
    DECLARERS.putIfAbsent(attribute, declarer);
    return true;
  }

  static boolean keepsAttributes() { return keepsAttributes; }

  static boolean isDropped(String field) { return DROPPED.contains(field); }

  private static <T> AttributeKey<T> attribute(String name, boolean isKept) {
    if (IS_KEPT.computeIfAbsent(name, unused -> isKept) != isKept)
      throw new IllegalArgumentException(name + " is declared as both kept and transient");
    return AttributeKey.valueOf(name);
  }
}
