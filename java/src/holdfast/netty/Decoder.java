package holdfast.netty;

import holdfast.internal.Saves;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerAdapter;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.CombinedChannelDuplexHandler;
import io.netty.handler.codec.ByteToMessageCodec;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.MessageToMessageCodec;
import io.netty.handler.codec.MessageToMessageDecoder;
import io.netty.util.ReferenceCountUtil;
import java.util.BitSet;

/**
 * Watches one decoder from both sides, and knows whether it holds input that a crash would lose.
 * For the decoder's thread alone, but where it says otherwise.
 *
 * <p>A field holds input once a message has changed it, if the decoder neither passed anything on
 * nor saved anything for that message. It stops when it changes as the decoder does one of those,
 * or when it is as channelActive left it. Where the decoder has places that cannot be read, a
 * message that has no effect at all is taken to be there until the next output.
 */
final class Decoder {
  private static final ThreadLocal<long[]> HIDING_PLACES =
      ThreadLocal.withInitial(() -> new long[1]);

  /** What the decoder has between two messages. {@code held} has the indexes of fields. */
  record State(Fields fields, BitSet held, boolean holdsUnseen) {
    boolean holds() { return holdsUnseen || !held.isEmpty(); }
  }

  /** Why a decoder's fields have changed. */
  private enum Change { PASSED_ON, SAVED, KEPT_INPUT, OTHER }

  private final HoldfastChannel channel;
  private final ChannelHandlerContext context;
  private final Undo undo;
  /** With no handler behind it that takes messages, its writes are its output. */
  private volatile boolean hasTaker;
  private volatile State state;
  private Fields empty;
  /** Whether it saves or loads its fields. */
  private boolean saves;
  /** Whether it uses the step in channelActive, which is taken to load its fields. */
  private boolean loads;
  private volatile boolean gathers;
  private boolean usesHidingPlaces;
  /** Whether a message, a user event or a timer is at work on it. */
  private boolean isBusy;
  private Object input;
  private boolean gave;
  private boolean gaveInput;
  private boolean answered;
  private boolean gaveLate;
  private Scope gaveLateIn;
  private long usesBefore;
  private long savesBefore;
  private long hidingPlacesBefore;

  /** For the event loop. */
  Decoder(HoldfastChannel channel, ChannelHandlerContext context) {
    this.channel = channel;
    this.context = context;
    this.undo = new Undo(channel, context, this);
    Layout.findShared(context.handler());
  }

  /** A handler that channels may share has nothing of any one of them. */
  static boolean isOne(ChannelHandler handler) {
    return decodesBytes(handler)
        || (handler instanceof MessageToMessageDecoder || handler instanceof MessageToMessageCodec)
        && !((ChannelHandlerAdapter) handler).isSharable();
  }

  /** This thread has used an attribute, a timer or a task, any of which can keep a message. */
  static void noteHidingPlace() { HIDING_PLACES.get()[0]++; }

  static long hidingPlaces() { return HIDING_PLACES.get()[0]; }

  ChannelHandlerContext context() { return context; }

  Undo undo() { return undo; }

  /** The handler that goes before it. For the event loop. */
  ChannelHandler newEntry(boolean isFollowed) {
    hasTaker = isFollowed;
    return new Entry();
  }

  ChannelHandler newExit() { return new Exit(); }

  /** For any thread. */
  boolean holds() {
    return undo.restoresInput() || state != null && state.holds() && !context.isRemoved();
  }

  /** Whether the order of its messages matters to it. For any thread. */
  boolean gathers() { return gathers; }

  boolean isBusy() { return isBusy; }

  boolean saves() { return saves; }

  boolean loads() { return loads; }

  /** Whether that copy shows all that the decoder had. */
  boolean isShownBy(Fields fields) { return fields.isWhole() && !usesHidingPlaces; }

  /** As of now, with what a timer has just done. */
  State state() {
    if (gaveLate) {
      gaveLate = false;
      record(gaveLateIn, state, new Fields(context.handler()), Change.PASSED_ON);
      gaveLateIn = null;
    }
    Fields now = new Fields(context.handler());
    if (empty == null) empty = now;
    return state == null ? new State(now, new BitSet(), false)
                         : new State(now, state.held, state.holdsUnseen);
  }

  void setState(State earlier) { state = earlier; }

  /** Runs work other than a message that may change the decoder, as a timer that ends a batch. */
  void watch(Runnable work) {
    if (!context.executor().inEventLoop() || isBusy) {
      work.run();
      return;
    }
    State before = begin();
    try {
      work.run();
    } finally {
      // If the work has given it a message, that has been recorded.
      if (isBusy) recordWork(before);
      if (before.holds() != holds()) channel.input().followLateOutput();
    }
  }

  private void recordWork(State before) {
    Change change = end(Change.OTHER);
    Fields now = new Fields(context.handler());
    boolean hasSaved = Saves.count() != savesBefore;
    if (!gave && !(saves && hasSaved) && now.differences(before.fields).isEmpty()) return;
    saves |= hasSaved;
    record(Scope.current(), before, now, change);
  }

  private static boolean decodesBytes(ChannelHandler handler) {
    return handler instanceof ByteToMessageDecoder || handler instanceof ByteToMessageCodec
        || handler instanceof CombinedChannelDuplexHandler;
  }

  private State begin() {
    State before = state();
    isBusy = true;
    gave = false;
    answered = false;
    savesBefore = Saves.count();
    startCounting();
    return before;
  }

  private Change end(Change otherwise) {
    isBusy = false;
    if (gave) return Change.PASSED_ON;
    return Saves.count() != savesBefore ? Change.SAVED : otherwise;
  }

  /** To save or answer this input says nothing of what it held before. */
  private void record(Scope scope, State before, Fields now, Change change) {
    BitSet changed = now.differences(before.fields);
    state = new State(now, heldAfter(before, now, changed, change),
        change == Change.KEPT_INPUT && mayHaveHidden(now)
            || change != Change.PASSED_ON && before.holdsUnseen);
    if (state.holds()) channel.input().noteHolding();
    if (scope != null && scope.cause() != Scope.Cause.REPLAY) prepareUndo(scope, before, changed);
  }

  private BitSet heldAfter(State before, Fields now, BitSet changed, Change change) {
    BitSet held = (BitSet) before.held.clone();
    if (change == Change.KEPT_INPUT) {
      held.or(changed);
    } else if (change == Change.PASSED_ON) {
      held.andNot(changed);
    } else if (change == Change.SAVED) {
      BitSet saved = now.values();  // Of an object, it may have saved only another part.
      saved.and(changed);
      held.andNot(saved);
    }
    if (!held.isEmpty()) held.and(now.differences(empty));
    return held;
  }

  private void prepareUndo(Scope scope, State before, BitSet changed) {
    boolean hasChanged = !changed.isEmpty() || before.holdsUnseen || state.holdsUnseen;
    boolean isAhead = hasChanged && (saves || before.holds() || state.holds());
    if (isAhead) gathers = true;
    boolean matters = isAhead || loads && !isShownBy(state.fields);
    undo.note(scope, before, state, changed, hasChanged, matters);
  }

  private boolean mayHaveHidden(Fields now) {
    // A decoder of bytes that is the last handler is the application, which need not answer.
    boolean isApplication = !hasTaker && decodesBytes(context.handler());
    return !answered && !isApplication && (!now.isWhole() || hasUsedHidingPlace());
  }

  private boolean hasUsedHidingPlace() { return hidingPlaces() != hidingPlacesBefore; }

  private void noteOutput() {
    gave = true;
    if (isBusy || state == null || !state.holds() && !saves) return;
    // As when a task from begin() ends a batch. It may empty its fields only after this.
    if (gaveLate && gaveLateIn != Scope.current()) state();
    gaveLate = true;
    gaveLateIn = Scope.current();
    context.executor().execute(() -> {
      state = state();
      channel.input().followLateOutput();
    });
  }

  private void noteLoading() {
    loads |= CurrentStep.uses() != usesBefore;
    saves |= loads;
    usesHidingPlaces |= hasUsedHidingPlace();
  }

  private void startCounting() {
    usesBefore = CurrentStep.uses();
    hidingPlacesBefore = hidingPlaces();
  }

  private void checkAllWasRead(ByteBuf bytes) {
    boolean kept = bytes.isReadable() && bytes.refCnt() > 1 && !gaveInput;
    if (!kept || context.isRemoved() || !channel.isActive()) return;
    channel.blame(new IllegalStateException("a decoder has kept part of a message, which a crash"
        + " would lose: give the options the framing that the decoder expects"));
  }

  private final class Entry extends ChannelDuplexHandler implements Probes.Probe {
    @Override
    public void write(ChannelHandlerContext here, Object message, ChannelPromise promise) {
      answered = true;
      Scope scope = Scope.current();
      boolean isOwn = scope != null && scope.connection() == channel.connection();
      if (!hasTaker && isOwn && !Scope.isReloading()) noteOutput();
      here.write(message, promise);
    }

    @Override
    public void channelActive(ChannelHandlerContext here) {
      startCounting();
      here.fireChannelActive();
      noteLoading();
      state = state();
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext here, Object event) {
      watch(() -> here.fireUserEventTriggered(event));
    }

    @Override
    public void channelRead(ChannelHandlerContext here, Object message) {
      ByteBuf bytes = decodesBytes(context.handler()) && message instanceof ByteBuf buffer
          ? buffer.retain()
          : null;
      State before = begin();
      input = message;
      gaveInput = false;
      here.fireChannelRead(message);
      input = null;
      saves |= Saves.count() != savesBefore;
      usesHidingPlaces |= !gave && hasUsedHidingPlace();
      record(Scope.current(), before, new Fields(context.handler()), end(Change.KEPT_INPUT));
      if (bytes == null) return;
      checkAllWasRead(bytes);
      bytes.release();
    }
  }

  private final class Exit extends ChannelInboundHandlerAdapter implements Probes.Probe {
    @Override
    public void channelActive(ChannelHandlerContext here) {
      if (Scope.isReloading()) return;
      noteLoading();
      here.fireChannelActive();
      startCounting();
    }

    @Override
    public void channelRead(ChannelHandlerContext here, Object message) {
      if (Scope.isReloading()) {
        ReferenceCountUtil.release(message);
        return;
      }
      gaveInput |= message == input;
      noteOutput();
      long count = Saves.count();
      here.fireChannelRead(message);
      savesBefore += Saves.count() - count;  // Those are the later handlers'.
    }
  }
}
