package holdfast.netty;

import holdfast.internal.Log;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandler;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Future;

/**
 * One more run of channelActive, on a decoder alone. The decoder still has its timers, so those
 * that this run sets are cancelled, but for one that takes the place of a timer that it cancels.
 */
final class Reload {
  private final ChannelHandlerContext context;
  /** Null once channelActive has returned. */
  private List<Future<?>> timers = new ArrayList<>();
  private String failure;

  Reload(ChannelHandlerContext context) { this.context = context; }

  /** For any thread. */
  synchronized void noteTimer(Future<?> timer) {
    if (timers == null) {
      timer.cancel(false);
    } else {
      timers.add(timer);
    }
  }

  /**
   * Gives {@code wanted} the loaded values of the {@code trusted} fields, and the timers that stay.
   * Returns why the decoder cannot go on, or null.
   */
  String run(HoldfastChannel channel, Fields wanted, BitSet trusted) {
    Scope scope = Scope.forReload(channel.parent(), channel.connection(), this);
    scope.run(() -> load(wanted, trusted));
    return scope.failed() ? "has failed in channelActive" : failure;
  }

  private void load(Fields wanted, BitSet trusted) {
    Fields before = new Fields(context.handler());
    BitSet restarted = before.liveTimers();
    long hidingPlaces = Decoder.hidingPlaces();
    try {
      ((ChannelInboundHandler) context.handler()).channelActive(context);
    } catch (Exception thrown) {
      Log.warn("A decoder could not load its fields again", thrown);
      Scope.current().fail();
    }
    Fields after = new Fields(context.handler());
    restarted.andNot(before.liveTimers());
    wanted.take(restarted, after);
    wanted.take(trusted, after);
    synchronized (this) {
      timers.stream().filter(timer -> !wanted.has(timer)).forEach(timer -> timer.cancel(false));
      timers = null;
    }
    if (Decoder.hidingPlaces() != hidingPlaces && after.hasOtherObjectsThan(before))
      failure = "has loaded a new object, while a timer or another handler may have the old one";
  }
}
