package holdfast.netty;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The part of a {@link Snapshot} for the transient fields of classes that write themselves. Such a
 * field may be stored after all, or may be a lock, a cache or a service that sessions share. Only
 * the bytes that are written can tell.
 */
final class Hidden {
  private final List<Slot> roots;
  private final List<Slot> slots = new ArrayList<>();
  /** The kept fields under which something could change unseen, such as a StringBuffer. */
  private final List<String> opaque = new ArrayList<>(0);
  private Object[] values;
  private Snapshot contents;
  private byte[] written;

  Hidden(List<Slot> roots) { this.roots = roots; }

  void add(Slot slot) { slots.add(slot); }

  void take() {
    values = slots.stream().map(Slot::get).toArray();
    contents = new Snapshot(opaque).add(slots);
    written = write();
  }

  String change() {
    String suspect = opaque.isEmpty() ? contents.change() : opaque.get(0);
    return suspect == null || Arrays.equals(written, write()) ? null : suspect;
  }

  /** What the fields lead to is left alone unless it is stored, since others may share it. */
  void setBack() {
    for (int i = 0; i < values.length; i++) slots.get(i).set(values[i]);
    if (change() == null || isAsWritten()) return;
    contents.setBack();
    if (opaque.isEmpty() || isAsWritten()) return;
    throw new Refusal(opaque.get(0) + " cannot be set back, since a class in it writes a transient"
        + " field that cannot be kept. Use values, arrays, collections and classes of your own");
  }

  /** A table that has grown and been emptied again is written otherwise, until it is loaded. */
  private boolean isAsWritten() {
    byte[] now = write();
    return Arrays.equals(written, now) || Arrays.equals(reloaded(written), reloaded(now));
  }

  private byte[] write() {
    Map<String, Object> all = new LinkedHashMap<>();
    roots.forEach(root -> all.put(root.name(), root.get()));
    return Stored.write(all);
  }

  private static byte[] reloaded(byte[] bytes) { return Stored.write(Stored.read(bytes)); }
}
