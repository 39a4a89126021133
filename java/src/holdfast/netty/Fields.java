package holdfast.netty;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandler;
import java.io.ByteArrayOutputStream;
import java.nio.Buffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * A copy of a decoder's fields and of the values that they lead to, which shows whether they have
 * changed. For the decoder's thread alone.
 */
final class Fields {
  /** Copies are made for each message, so one has at most this many values for each field. */
  private static final int MOST_VALUES = 512;

  private final ChannelHandler decoder;
  private final List<Layout.Slot> slots;
  private final List<Object> objects = new ArrayList<>();
  private final List<Object> contents = new ArrayList<>();
  /** The fields whose content is not all in the copy. */
  private final BitSet partial = new BitSet();
  private final boolean hasAllFields;

  Fields(ChannelHandler decoder) {
    Layout layout = Layout.of(decoder);
    this.decoder = decoder;
    slots = layout.slotsAndTimers();
    hasAllFields = layout.isWhole();
    for (Layout.Slot slot : slots) {
      Object object = slot.get(decoder);
      objects.add(object);
      contents.add(Layout.isValue(object) ? object : contentOf(slot, object));
    }
  }

  /** False if the decoder has somewhere to keep input that the copy does not show. */
  boolean isWhole() { return hasAllFields && partial.isEmpty(); }

  /** The indexes of the fields that differ. */
  BitSet differences(Fields other) {
    BitSet found = new BitSet();
    for (int i = 0; i < slots.size(); i++) {
      Object object = objects.get(i);
      if (slots.get(i).isTimer() || slots.get(i).isShared(object) && object == other.objects.get(i))
        continue;
      if (!Objects.equals(contents.get(i), other.contents.get(i))) found.set(i);
    }
    return found;
  }

  List<String> names(BitSet indexes) {
    return indexes.stream().mapToObj(i -> slots.get(i).name()).toList();
  }

  /** Takes those fields from the other copy. */
  void take(BitSet indexes, Fields other) {
    indexes.stream().forEach(i -> {
      objects.set(i, other.objects.get(i));
      contents.set(i, other.contents.get(i));
    });
  }

  /** Whether {@link #setBack} alone would undo all the changes up to that later copy. */
  boolean canSetBack(Fields later) {
    return differences(later).stream().allMatch(i -> Layout.isValue(objects.get(i)));
  }

  /**
   * Gives each field that had a number, a string or the like that value again. It changes no other
   * object, which may not be the decoder's alone.
   */
  void setBack() {
    for (int i = 0; i < slots.size(); i++) {
      Layout.Slot slot = slots.get(i);
      Object object = objects.get(i);
      if (Layout.isValue(object) && !Objects.equals(object, slot.get(decoder)))
        slot.set(decoder, object);
    }
  }

  /** The indexes of the fields that have a number, a string or the like. */
  BitSet values() { return indexesOf(i -> Layout.isValue(objects.get(i))); }

  /** Those of the timers that have not ended by now. */
  BitSet liveTimers() {
    return indexesOf(i -> objects.get(i) instanceof Future<?> timer && !timer.isDone());
  }

  boolean has(Object object) { return objects.stream().anyMatch(each -> each == object); }

  /** Whether a field that had a list or the like in the earlier copy now has another. */
  boolean hasOtherObjectsThan(Fields earlier) {
    BitSet replaced = indexesOf(i -> objects.get(i) != earlier.objects.get(i));
    replaced.andNot(earlier.values());
    return !replaced.isEmpty();
  }

  private BitSet indexesOf(IntPredicate test) {
    BitSet found = new BitSet();
    IntStream.range(0, slots.size()).filter(test).forEach(found::set);
    return found;
  }

  /** For the field that is being copied. */
  private void notePartial() { partial.set(contents.size()); }

  private Object contentOf(Layout.Slot slot, Object object) {
    if (slot.isShared(object)) {
      if (!Layout.isConstant(object)) notePartial();
      return null;
    }
    try {
      return new Walk().copy(object);
    } catch (RuntimeException changedByAnotherThread) {
      notePartial();
      return null;
    }
  }

  /** Turns an object into values, lists and sets, which compare by their content. */
  private final class Walk {
    private final Set<Object> path = Collections.newSetFromMap(new IdentityHashMap<>(4));
    private int room = MOST_VALUES;

    Object copy(Object object) {
      if (!hasRoom()) return null;
      room--;
      if (Layout.isValue(object)) return object;
      if (object == decoder || !path.add(object)) return null;
      List<Object> parts = new ArrayList<>();
      if (object.getClass().isArray()) {
        for (Object item : Layout.itemsOf(object, room + 1)) parts.add(copy(item));
      } else if (object instanceof ByteBuf bytes) {
        addBytes(bytes, parts);
      } else if (Layout.isJdks(object.getClass())) {
        addPartsOfJdks(object, parts);
      } else {
        Layout layout = Layout.of(object);
        if (!layout.isWhole()) notePartial();
        parts.add(object.getClass());
        for (Layout.Slot slot : layout.slots()) parts.add(copy(slot.get(object)));
      }
      path.remove(object);
      return parts;
    }

    private void addBytes(ByteBuf bytes, List<Object> parts) {
      int length = bytes.refCnt() > 0 ? bytes.readableBytes() : 0;
      parts.add(length);
      for (int i = 0; i < length && hasRoom(); i++) {
        parts.add(copy(bytes.getByte(bytes.readerIndex() + i)));
      }
    }

    private void addPartsOfJdks(Object object, List<Object> parts) {
      if (object instanceof Collection<?> items) {
        parts.add(items.size());
        Collection<Object> copies = items instanceof Set ? new HashSet<>() : new ArrayList<>();
        for (var at = items.iterator(); at.hasNext() && hasRoom();) copies.add(copy(at.next()));
        parts.add(copies);
      } else if (object instanceof Map<?, ?> map) {
        parts.add(copy(map.entrySet()));
      } else if (object instanceof Map.Entry<?, ?> entry) {
        parts.add(copy(entry.getKey()));
        parts.add(copy(entry.getValue()));
      } else {
        addPartsOfLeaf(object, parts);
      }
    }

    private void addPartsOfLeaf(Object object, List<Object> parts) {
      if (object instanceof CharSequence text) {
        parts.add(text.length());
        parts.add(text.subSequence(0, Math.min(text.length(), MOST_VALUES)).toString());
        if (text.length() > MOST_VALUES) notePartial();
      } else if (object instanceof Number || object instanceof BitSet) {
        parts.add(object.toString());
      } else {
        // A stream or a buffer at least shows that it has grown.
        if (object instanceof ByteArrayOutputStream bytes) parts.add(bytes.size());
        if (object instanceof Buffer buffer) parts.add(buffer.position());
        notePartial();
      }
    }

    private boolean hasRoom() {
      if (room <= 0) notePartial();
      return room > 0;
    }
  }
}
