package holdfast.netty;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.ChannelPromise;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.EventExecutorGroup;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * A channel's handlers. Netty's own pipeline tells its channel neither that a handler has been
 * added, nor that one is called, nor that one has thrown, and its methods are final. This one does,
 * so nothing has to be inferred. See journal/netty-contract.md.
 */
final class Pipeline extends Duplex<ChannelPipeline> implements ChannelPipeline {
  private static final String CHANGE = "a change of the pipeline";

  private final PipedChannel channel;
  private final Context head;
  private final Context tail;
  /** As in Netty, the handlers that share a group share one of its threads. */
  private final Map<EventExecutorGroup, EventExecutor> threads = new HashMap<>(0);
  private volatile List<Context> contexts = List.of();

  Pipeline(PipedChannel channel) {
    this.channel = channel;
    head = new Context(channel, null, "head", null, null);
    tail = new Context(channel, null, "tail", null, null);
    link(head, tail);
  }

  @Override
  public ChannelPipeline addFirst(String name, ChannelHandler handler) {
    return addFirst(null, name, handler);
  }

  @Override
  public ChannelPipeline addFirst(EventExecutorGroup group, String name, ChannelHandler handler) {
    return add(() -> head, group, name, handler);
  }

  @Override
  public ChannelPipeline addFirst(ChannelHandler... handlers) {
    return addFirst(null, handlers);
  }

  @Override
  public ChannelPipeline addFirst(EventExecutorGroup group, ChannelHandler... handlers) {
    for (int i = handlers.length - 1; i >= 0; i--) addFirst(group, null, handlers[i]);
    return this;
  }

  @Override
  public ChannelPipeline addLast(String name, ChannelHandler handler) {
    return addLast(null, name, handler);
  }

  @Override
  public ChannelPipeline addLast(EventExecutorGroup group, String name, ChannelHandler handler) {
    return add(() -> tail.previous, group, name, handler);
  }

  @Override
  public ChannelPipeline addLast(ChannelHandler... handlers) {
    return addLast(null, handlers);
  }

  @Override
  public ChannelPipeline addLast(EventExecutorGroup group, ChannelHandler... handlers) {
    for (int i = 0; i < handlers.length && handlers[i] != null; i++)
      addLast(group, null, handlers[i]);
    return this;
  }

  @Override
  public ChannelPipeline addBefore(String base, String name, ChannelHandler handler) {
    return addBefore(null, base, name, handler);
  }

  @Override
  public ChannelPipeline addBefore(
      EventExecutorGroup group, String base, String name, ChannelHandler handler) {
    return add(() -> require(context(base), base).previous, group, name, handler);
  }

  @Override
  public ChannelPipeline addAfter(String base, String name, ChannelHandler handler) {
    return addAfter(null, base, name, handler);
  }

  @Override
  public ChannelPipeline addAfter(
      EventExecutorGroup group, String base, String name, ChannelHandler handler) {
    return add(() -> require(context(base), base), group, name, handler);
  }

  @Override
  public ChannelPipeline remove(ChannelHandler handler) {
    take(require(context(handler), handler));
    return this;
  }

  @Override
  public ChannelHandler remove(String name) {
    return take(require(context(name), name));
  }

  @Override
  public <T extends ChannelHandler> T remove(Class<T> type) {
    return type.cast(take(require(context(type), type)));
  }

  @Override
  public ChannelHandler removeFirst() {
    return take(require(firstContext(), "a handler"));
  }

  @Override
  public ChannelHandler removeLast() {
    return take(require(lastContext(), "a handler"));
  }

  @Override
  public ChannelPipeline replace(ChannelHandler old, String name, ChannelHandler handler) {
    swap(require(context(old), old), name, handler);
    return this;
  }

  @Override
  public ChannelHandler replace(String old, String name, ChannelHandler handler) {
    return swap(require(context(old), old), name, handler);
  }

  @Override
  public <T extends ChannelHandler> T replace(Class<T> old, String name, ChannelHandler handler) {
    return old.cast(swap(require(context(old), old), name, handler));
  }

  @Override
  public ChannelHandler first() {
    return handlerOf(firstContext());
  }

  @Override
  public Context firstContext() {
    List<Context> all = contexts;
    return all.isEmpty() ? null : all.get(0);
  }

  @Override
  public ChannelHandler last() {
    return handlerOf(lastContext());
  }

  @Override
  public Context lastContext() {
    List<Context> all = contexts;
    return all.isEmpty() ? null : all.get(all.size() - 1);
  }

  @Override
  public ChannelHandler get(String name) {
    return handlerOf(context(name));
  }

  @Override
  public <T extends ChannelHandler> T get(Class<T> type) {
    return type.cast(handlerOf(context(type)));
  }

  @Override
  public Context context(ChannelHandler handler) {
    for (Context each : contexts) {
      if (each.identity() == handler) return each;
    }
    return null;
  }

  @Override
  public Context context(String name) {
    for (Context each : contexts) {
      if (each.name().equals(name)) return each;
    }
    return null;
  }

  @Override
  public Context context(Class<? extends ChannelHandler> type) {
    for (Context each : contexts) {
      if (type.isInstance(each.identity())) return each;
    }
    return null;
  }

  @Override
  public Channel channel() {
    return channel;
  }

  @Override
  public List<String> names() {
    return contexts.stream().map(Context::name).collect(Collectors.toList());
  }

  @Override
  public Map<String, ChannelHandler> toMap() {
    Map<String, ChannelHandler> map = new LinkedHashMap<>();
    contexts.forEach(each -> map.put(each.name(), each.handler()));
    return map;
  }

  @Override
  public Iterator<Map.Entry<String, ChannelHandler>> iterator() {
    return toMap().entrySet().iterator();
  }

  @Override
  PipedChannel owner() {
    return channel;
  }

  @Override
  ChannelPipeline pass(Event event, Object argument, ChannelPromise promise) {
    (event.isInbound() ? head : tail).pass(event, argument, promise);
    return this;
  }

  /** The list never changes. */
  List<Context> contexts() { return contexts; }

  private Pipeline add(
      Supplier<Context> after, EventExecutorGroup group, String name, ChannelHandler handler) {
    Context added = insert(after, group, name, handler);
    if (channel.isRegistered()) added.announce(true);
    return this;
  }

  private synchronized Context insert(
      Supplier<Context> after, EventExecutorGroup group, String name, ChannelHandler handler) {
    channel.takeTurn(CHANGE);
    if (context(name) != null)
      throw new IllegalArgumentException("Duplicate handler name: " + name);
    Context previous = after.get();
    String type = handler.getClass().getName();
    String unique = name == null ? type : name;
    for (int i = 1; context(unique) != null; i++) unique = type + "#" + i;
    EventExecutor thread =
        group == null ? null : threads.computeIfAbsent(group, EventExecutorGroup::next);
    Context added = new Context(
        channel, thread, unique, handler, admit(name == null ? type : name, handler, thread));
    added.previous = previous;
    added.next = previous.next;
    added.next.previous = added;
    link(previous, added);
    return added;
  }

  private Fields admit(String name, ChannelHandler handler, EventExecutor thread) {
    try {
      if (thread == null || thread instanceof StepExecutor) return channel.admit(name, handler);
      throw new Refusal(name + " would run outside any step. Give it a StepExecutorGroup");
    } catch (Refusal refusal) {
      throw channel.refuse(refusal);
    }
  }

  private ChannelHandler take(Context context) {
    unlink(context);
    if (channel.isRegistered()) context.announce(false);
    return context.identity();
  }

  private ChannelHandler swap(Context old, String name, ChannelHandler handler) {
    Context added;
    synchronized (this) {
      unlink(old);
      added =
          insert(() -> old.previous, channel.isRegistered() ? old.executor() : null, name, handler);
      // What the old handler gives up as it leaves goes to the new one.
      old.previous = added;
      old.next = added;
    }
    if (channel.isRegistered()) {
      added.announce(true);
      old.announce(false);
    }
    return old.identity();
  }

  private synchronized void unlink(Context context) {
    channel.takeTurn(CHANGE);
    if (contexts.contains(context)) link(context.previous, context.next);
  }

  private void link(Context first, Context second) {
    first.next = second;
    second.previous = first;
    List<Context> all = new ArrayList<>();
    for (Context each = head.next; each != tail; each = each.next) all.add(each);
    contexts = all;
  }

  private static Context require(Context found, Object wanted) {
    if (found == null) throw new NoSuchElementException(String.valueOf(wanted));
    return found;
  }

  private static ChannelHandler handlerOf(Context context) {
    return context == null ? null : context.handler();
  }
}
