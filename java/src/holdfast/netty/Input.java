package holdfast.netty;

import holdfast.Step;
import io.netty.buffer.Unpooled;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * Gives a channel's steps to its pipeline. For the event loop alone.
 *
 * <p>A decoder that gathers several messages into one has the earlier ones only in its fields,
 * although their steps are committed. So a note says so until it passes something on, and the
 * session is reset if a restart or a roll-back takes them from the decoder. They are never given to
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
  private final List<Scope> open = new ArrayList<>(1);

  Input(HoldfastChannel channel) {
    this.channel = channel;
    this.server = channel.parent();
    this.probes = new Probes(channel, this::followLateOutput);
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

  /** Their messages may be on their way to handlers that are about to be removed. */
  void refuseOpenSteps() { open.forEach(Scope::refuse); }

  /** For a pipeline that has been built again. */
  void load(Step step) {
    noted = !Notes.HOLDING.list(step, channel.connection()).isEmpty();
    if (noted) resetForLostInput();
  }

  private boolean wantsInput() { return readAsked || channel.config().isAutoRead(); }

  private void readWhatWaits() {
    while (!unread.isEmpty() && wantsInput()) {
      readAsked = false;
      read(unread.poll());
    }
  }

  private void read(Step step) {
    probes.place();
    Scope scope = new Scope(server, Scope.Cause.INPUT, step);
    follow(scope);
    scope.whenOver(committed -> readAsked |= !committed);
    scope.run(() -> {
      scope.touch(channel);
      if (step.kind() == Step.Kind.MESSAGE) {
        channel.pipeline().fireChannelRead(Unpooled.wrappedBuffer(step.bytes()));
        channel.pipeline().fireChannelReadComplete();
      } else {
        channel.pipeline().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
      }
    });
  }

  /** As when a time-out ends a batch. It runs on the decoder's thread. */
  private void followLateOutput() {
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
        if (!noted) probes.forgetHolding();
      } else {
        undo();
      }
    });
  }

  private boolean record(Scope scope) {
    boolean needed = probes.holding() || probes.hasHeld() && open.size() > 1;
    if (needed && !noted) Notes.HOLDING.put(scope.step(), channel.connection(), 0, NOTE);
    if (noted && !needed) Notes.HOLDING.take(scope.step(), channel.connection(), 0, NOTE);
    return needed;
  }

  /** The decoders have had a message that will come again. */
  void undo() {
    if (!channel.isActive() || server.probation().isSetAside(channel.connection())) return;
    if (channel.resetIfStreamCodec()) return;
    if (noted || probes.hasHeld() && !open.isEmpty()) {
      resetForLostInput();
    } else if (probes.holding() || probes.hasSaved()) {
      server.children().rebuild(channel);
    }
  }

  private void resetForLostInput() {
    channel.reset("its decoder has lost messages that it had neither passed on nor saved");
  }
}
