package holdfast.netty;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.UUID;

/**
 * Describes the code that has declared a kept attribute. A key is often declared only when it is
 * first used, so this is what tells a restart whether its release still has a stored attribute.
 *
 * <p>A description is the name of a class whose initialization declared the key. If there was none,
 * it is that of the calling class, a space and a digest of its code.
 */
final class Declarer {
  private Declarer() {}

  static String ofCaller() {
    List<StackWalker.StackFrame> frames =
        StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE)
            .walk(all -> all.dropWhile(each -> isDeclaring(each.getDeclaringClass())).toList());
    for (StackWalker.StackFrame frame : frames) {
      if (frame.getMethodName().equals("<clinit>")) return frame.getClassName();
    }
    return withDigest(frames.get(0).getDeclaringClass());
  }

  /** Initializes such a class. True if the code is unchanged, and so may declare the key yet. */
  static boolean mayDeclareLater(String description, List<ClassLoader> loaders) {
    String name = description.split(" ")[0];
    boolean isInitializer = name.equals(description);
    for (ClassLoader loader : loaders) {
      Class<?> type = find(name, isInitializer, loader);
      if (type != null) return !isInitializer && withDigest(type).equals(description);
    }
    return false;
  }

  private static Class<?> find(String name, boolean initializes, ClassLoader loader) {
    try {
      return Class.forName(name, initializes, loader);
    } catch (ClassNotFoundException | LinkageError gone) {
      return null;
    }
  }

  private static boolean isDeclaring(Class<?> type) {
    return type == Declare.class || type == Declarer.class || type.getClassLoader() == null;
  }

  private static String withDigest(Class<?> type) {
    String file = "/" + type.getName().replace('.', '/') + ".class";
    try (InputStream code = type.getResourceAsStream(file)) {
      return type.getName() + " "
          + UUID.nameUUIDFromBytes(code == null ? new byte[0] : code.readAllBytes());
    } catch (IOException unreadable) {
      throw new Refusal(file + " cannot be read", unreadable);
    }
  }
}
