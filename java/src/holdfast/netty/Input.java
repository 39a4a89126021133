package holdfast.netty;

import holdfast.Step;
import holdfast.internal.Lookups;
import holdfast.internal.Saves;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Gives a channel's steps to its pipeline. For the event loop alone.
 *
 * <p>A decoder that gathers several messages into one has the earlier ones only in its fields,
 * although their steps are committed. So a note says so until it passes something on, and the
 * session is reset if a restart takes them from the decoder. They are never given to
 * it again, since a handler may have acted on them.
 */
final class Input {
  private static final byte[] NOTE = {};

  private final HoldfastChannel channel;
  private final HoldfastServerChannel server;
  private final Probes probes;
  private final Queue<Step> unread = new ArrayDeque<>(1);
  private boolean readAsked;
  /** Whether the table has the note. */
  private boolean noted;
  /** Whether a decoder has held input since a step last committed with no note. */
  private volatile boolean hasHeld;
  /** Whether handlers came or went during a step that was undone. */
  private boolean isRearranged;
  private final List<Scope> open = new ArrayList<>(1);
  private boolean hasLost;
  /** The sequence of the last message whose step has failed, or zero. */
  private long failedOn;
  private boolean isAtFirstMessage;
  /** The open steps of messages that followed an undone one. */
  private final List<Scope> repeated = new ArrayList<>(0);
  /** The open steps of input, by sequence. */
  private final NavigableMap<Long, Scope> reading = new TreeMap<>();
  /** The sequences of undone messages that a decoder must have again before any later one. */
  private final NavigableSet<Long> owed = new TreeSet<>();

  Input(HoldfastChannel channel) {
    this.channel = channel;
    this.server = channel.parent();
    this.probes = new Probes(channel);
  }

  Probes probes() { return probes; }

  /**
   * A step that waits here is out, so a crash counts against it. One that has been out before is
   * handed back until the channel reads, or it would pass for one that kills the process.
   */
  void receive(Step step) {
    if (step.deliveries() > 1 && !wantsInput()) {
      step.rollBack();
      return;
    }
    unread.add(step);
    readWhatWaits();
  }

  void askForRead(boolean asked) {
    readAsked = asked;
    if (asked && !unread.isEmpty()) server.loop().executeOutsideSteps(this::readWhatWaits);
  }

  boolean hasOpenSteps() { return !open.isEmpty(); }

  /** The step of the latest message that is still being handled, or null. */
  Scope lastOpenMessage() { return reading.isEmpty() ? null : reading.lastEntry().getValue(); }

  /** How many steps wait that Netty's own channel would have given the pipeline by now. */
  long keptBack() {
    if (!wantsInput()) return 0;
    return Lookups.uncommitted(server.steps(), channel.connection()) - reading.size();
  }

  /** Whether the connection's first message has been read, and is not committed. */
  boolean isAtFirstMessage() { return isAtFirstMessage; }

  boolean hasFailedOn(Step message) { return message.sequence() == failedOn; }

  void rollBackUnread() {
    while (!unread.isEmpty()) unread.poll().rollBack();
  }

  /**
   * Something has answered outside any step. That is how a chain of futures ends if a failure has
   * passed its held stage by, and that stage will never run.
   */
  void failHeldSteps(Throwable cause) {
    List.copyOf(open).forEach(each -> each.blameIfHeld(cause));
  }

  /**
   * Runs a timer of this channel's, on any thread. One that saves anything gives way to a message
   * that has come again, since a slow message would lose to it every time.
   */
  void runTimer(Runnable timer) {
    Scope scope = Scope.current();
    long saves = Saves.count();
    probes.runTimer(timer);
    if (Saves.count() == saves) return;
    scope.beforeCommit(() -> {
      if (!repeated.isEmpty()) scope.refuse();
    });
  }

  void afterRepeatedMessages(Runnable task) {
    if (repeated.isEmpty()) {
      task.run();
    } else {
      repeated.get(0).whenOver(committed -> task.run());
    }
  }

  /** For a decoder's thread. */
  void noteHolding() { hasHeld = true; }

  /** For a pipeline that has been built again. */
  void load(Step step) {
    noted = !Notes.HOLDING.list(step, channel.connection()).isEmpty();
    if (!noted) return;
    channel.reset("its decoder has lost messages that it had neither passed on nor saved;"
        + " mark any field that keeps none, such as a count for a log, as transient");
  }

  private boolean wantsInput() { return readAsked || channel.config().isAutoRead(); }

  private void readWhatWaits() {
    while (!unread.isEmpty() && wantsInput()) {
      readAsked = false;
      read(unread.poll());
    }
  }

  private void read(Step step) {
    if (isOutOfTurn(step)) {
      step.rollBack();
      return;
    }
    List<ChannelHandler> handlers = probes.place();
    boolean isMessage = step.kind() == Step.Kind.MESSAGE;
    Scope scope = new Scope(server, isMessage ? Scope.Cause.INPUT : Scope.Cause.ENDED, step);
    if (isMessage) keepInTurn(step.sequence(), scope);
    if (hasLost) repeated.add(scope);
    scope.whenOver(committed -> {
      repeated.remove(scope);
      hasLost = !committed;
      readAsked |= !committed;
      boolean isSame = !channel.isActive() || probes.place().equals(handlers);
      isRearranged |= !committed && !isSame;
    });
    follow(scope);
    scope.run(() -> {
      scope.touch(channel);
      if (isMessage) {
        channel.pipeline().fireChannelRead(Unpooled.wrappedBuffer(step.bytes()));
        channel.pipeline().fireChannelReadComplete();
      } else {
        channel.pipeline().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
      }
    });
  }

  private boolean isOutOfTurn(Step step) {
    if (step.kind() != Step.Kind.MESSAGE || owed.isEmpty()) return false;
    owed.add(step.sequence());
    return owed.first() != step.sequence();
  }

  /** With several steps for a connection, the end of a batch could overtake an undone item. */
  private void keepInTurn(long sequence, Scope scope) {
    owed.remove(sequence);
    reading.put(sequence, scope);
    if (sequence == 1) isAtFirstMessage = true;
    scope.whenOver(committed -> {
      reading.remove(sequence, scope);
      if (sequence == 1) isAtFirstMessage = !committed;
      if (scope.failed()) failedOn = sequence;
      if (committed || probes.decoders().stream().noneMatch(Decoder::gathers)) return;
      owed.add(sequence);
      reading.tailMap(sequence).forEach((later, itsScope) -> {
        owed.add(later);
        itsScope.refuse();
      });
    });
  }

  /** As when a time-out ends a batch. It runs on the decoder's thread. */
  void followLateOutput() {
    Runnable follow = () -> follow(Scope.current());
    Scope scope = Scope.current();
    if (scope == null) {
      server.loop().begin(follow);
    } else if (scope.cause() == Scope.Cause.BEGUN || scope.connection() != channel.connection()) {
      server.loop().execute(follow);
    }
  }

  /** Makes the scope bring the note up to date. */
  private void follow(Scope scope) {
    open.add(scope);
    boolean[] needed = {noted};
    scope.beforeCommit(() -> needed[0] = record(scope));
    scope.whenOver(committed -> {
      open.remove(scope);
      if (committed) {
        noted = needed[0];
        if (!noted) hasHeld = false;
      } else {
        undo();
      }
    });
  }

  private boolean record(Scope scope) {
    boolean needed =
        probes.decoders().stream().anyMatch(Decoder::holds) || hasHeld && open.size() > 1;
    if (needed && !noted) Notes.HOLDING.put(scope.step(), channel.connection(), 0, NOTE);
    if (noted && !needed) Notes.HOLDING.take(scope.step(), channel.connection(), 0, NOTE);
    return needed;
  }

  /** The pipeline has had a message that will come again. */
  void undo() {
    if (!mayUndo() || channel.resetIfStreamCodec()) return;
    if (isRearranged) {
      channel.reset("a step was undone, and handlers had been added or removed during it");
    } else {
      probes.decoders().forEach(decoder -> decoder.undo().start());
    }
  }

  /** A session that is set aside must not be reset, since a rollback may save it. */
  boolean mayUndo() {
    return channel.isActive() && !server.probation().isSetAside(channel.connection());
  }
}
