package holdfast.netty;

import io.netty.util.AttributeKey;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** The classes with an attribute's key in a static field, among those that handlers lead to. */
final class KeyHolders {
  /** The tags of a class file's constants, from section 4.4 of the JVM's specification. */
  private static final int TEXT = 1;
  private static final int CLASS = 7;
  /** The size of each other constant, by its tag. One of eight bytes takes two places. */
  private static final int[] SIZES = {
      0, 0, 0, 4, 4, 8, 8, 2, 2, 4, 4, 4, 4, 0, 0, 3, 2, 4, 4, 2, 2};
  private static final int HEADER_SIZE = 8;
  private static final Set<String> SEARCHED = ConcurrentHashMap.newKeySet();

  private KeyHolders() {}

  /** Has each of them declare its keys now, and not at their first use. */
  static void initializeFor(List<Class<?>> handlers) {
    for (Class<?> handler : handlers) {
      ClassLoader loader = handler.getClassLoader();
      Queue<String> names = new ArrayDeque<>(List.of(handler.getName()));
      while (loader != null && !names.isEmpty()) {
        String name = names.poll();
        boolean isOwn = Stream.of("java.", "io.netty.", "holdfast.").noneMatch(name::startsWith);
        if (isOwn && SEARCHED.add(name)) names.addAll(search(name, loader));
      }
    }
  }

  /** Returns the names of the classes to which that one refers. */
  private static List<String> search(String name, ClassLoader loader) {
    try (InputStream code = loader.getResourceAsStream(name.replace('.', '/') + ".class")) {
      if (code == null) return List.of();
      List<String> others = classesIn(new DataInputStream(new BufferedInputStream(code)));
      if (holdsKey(Class.forName(name, false, loader))) Class.forName(name, true, loader);
      return others;
    } catch (IOException | ClassNotFoundException | LinkageError unfit) {
      return List.of();  // If it has the key, the attribute is refused by its name.
    }
  }

  private static boolean holdsKey(Class<?> type) {
    return Stream.of(type.getDeclaredFields())
        .anyMatch(
            each -> Modifier.isStatic(each.getModifiers()) && each.getType() == AttributeKey.class);
  }

  private static List<String> classesIn(DataInputStream file) throws IOException {
    file.skipNBytes(HEADER_SIZE);
    String[] texts = new String[file.readUnsignedShort()];
    List<Integer> classes = new ArrayList<>();
    for (int place = 1; place < texts.length;) {
      int tag = file.readUnsignedByte();
      if (tag >= SIZES.length) throw new IOException("a constant has the unknown tag " + tag);
      if (tag == TEXT) {
        texts[place] = file.readUTF();
      } else if (tag == CLASS) {
        classes.add(file.readUnsignedShort());
      } else {
        file.skipNBytes(SIZES[tag]);
      }
      place += SIZES[tag] == Long.BYTES ? 2 : 1;
    }
    return classes.stream().map(place -> texts[place].replace('/', '.')).toList();
  }
}
