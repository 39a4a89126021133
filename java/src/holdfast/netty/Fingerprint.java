package holdfast.netty;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandler;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * A digest of the constants that handlers were made with, which is the same in every process. A
 * handler that a step has added may have a key or a length from that step's message in them.
 */
final class Fingerprint {
  private final Set<Object> path = Collections.newSetFromMap(new IdentityHashMap<>());

  private Fingerprint() {}

  static String of(List<ChannelHandler> handlers) {
    String text = handlers.stream().map(new Fingerprint()::describeFields).toList().toString();
    return UUID.nameUUIDFromBytes(text.getBytes(UTF_8)).toString();
  }

  private String describe(Object value) {
    if (Layout.isValue(value) || Layout.of(value).isSetting) return String.valueOf(value);
    if (value instanceof ByteBuf bytes) return ByteBufUtil.hexDump(bytes);
    if (value instanceof Object[] array) return describe(Arrays.asList(array));
    if (value.getClass().isArray()) return Arrays.deepToString(new Object[] {value});
    if (value instanceof Collection || value instanceof Map) return describeMembers(value);
    return value instanceof ChannelHandler || Layout.of(value).isFixture ? ""
                                                                         : describeFields(value);
  }

  /** The order of a set or a map differs between processes. */
  private String describeMembers(Object container) {
    Stream<String> members = container instanceof Map < ?, ? > map
        ? map.keySet().stream().map(key -> describe(key) + "=" + describe(map.get(key)))
        : ((Collection<?>) container).stream().map(this::describe);
    return (container instanceof List ? members : members.sorted()).toList().toString();
  }

  private String describeFields(Object object) {
    if (object == null || !path.add(object)) return "";
    Layout layout = Layout.of(object);
    List<String> found = new ArrayList<>();
    for (Field field : layout.constants)
      found.add(field.getName() + "=" + describe(Slot.read(object, field)));
    for (Field part : layout.parts) found.add(describeFields(Slot.read(object, part)));
    path.remove(object);
    Collections.sort(found);
    return (object.getClass().isHidden() ? "" : object.getClass().getName()) + found;
  }
}
