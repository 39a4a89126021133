package holdfast.netty;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.ObjectStreamClass;
import java.util.HashMap;
import java.util.Map;

/**
 * The stored form of named values: one stream of Java's serialization, with their number and then
 * each name and value. Values that share an object still do when they are read.
 */
final class Stored {
  private Stored() {}

  static byte[] write(Map<String, ?> values) {
    var bytes = new ByteArrayOutputStream();
    String name = "";
    try (var out = new ObjectOutputStream(bytes)) {
      out.writeInt(values.size());
      for (var entry : values.entrySet()) {
        name = entry.getKey();
        out.writeUTF(name);
        out.writeObject(entry.getValue());
      }
    } catch (IOException unfit) {
      throw new Refusal(name + " must be Serializable", unfit);
    }
    return bytes.toByteArray();
  }

  /** Null gives no values. The class of one that this release has dropped may be gone. */
  static Map<String, Object> read(byte[] bytes) {
    Map<String, Object> values = new HashMap<>();
    if (bytes == null) return values;
    String name = "what a session has kept";
    try (var in = new Reader(bytes)) {
      for (int left = in.readInt(); left > 0; left--) {
        name = in.readUTF();
        try {
          values.put(name, in.readObject());
        } catch (ClassNotFoundException gone) {
          if (!Declare.isDropped(name)) throw gone;
        }
      }
    } catch (IOException | ClassNotFoundException unfit) {
      throw new Refusal("this release cannot read " + name, unfit);
    }
    return values;
  }

  /** The application's classes may have another loader than this jar. */
  private static final class Reader extends ObjectInputStream {
    Reader(byte[] bytes) throws IOException { super(new ByteArrayInputStream(bytes)); }

    @Override
    protected Class<?> resolveClass(ObjectStreamClass type)
        throws IOException, ClassNotFoundException {
      try {
        return Class.forName(type.getName(), false, Thread.currentThread().getContextClassLoader());
      } catch (ClassNotFoundException notThere) {
        return super.resolveClass(type);
      }
    }
  }
}
