package holdfast.netty;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.SimpleChannelInboundHandler;

/**
 * A standby builds and uses pipelines that have no connection, so that the JVM has loaded and
 * compiled that code by the takeover. The application's initializer takes part only in a gateway,
 * where it has to expect stand-ins. A cold process with many lazy pipelines does the same before
 * its first step: this needs no lock, so it goes on beside the library's first splices. See
 * journal/netty-recovery.md. For the event loop alone.
 */
final class Rehearsal {
  /** Well past the number of calls at which the JVM first compiles a method. */
  private static final int ROUNDS = 1000;
  /** Just past that number, since peers are waiting. */
  private static final int COLD_ROUNDS = 250;

  private final HoldfastServerChannel server;
  private int rounds;

  Rehearsal(HoldfastServerChannel server) { this.server = server; }

  /** With fewer pipelines to build, the recovery would be over before a rehearsal had paid. */
  boolean goOnBefore(int pipelines) {
    return pipelines >= COLD_ROUNDS && rounds < COLD_ROUNDS && goOn();
  }

  /** Returns false if there has been enough of it. */
  boolean goOn() {
    if (rounds == ROUNDS) return false;
    rounds++;
    var channel = new HoldfastChannel(server, 0, -1, false);
    Scope.ofStandIn(channel).run(() -> channel.state().inTurn(() -> {
      channel.pipeline().addLast(new Initializer());
      server.loop().register(channel);
    }));
    Scope.ofStandIn(channel).run(() -> channel.pipeline().fireChannelRead(rounds));
    channel.retire(Scope.ofStandIn(channel), () -> {});
    try {
      if (server.isWorker()) server.standIns().build(0, -1).dismiss();
    } catch (Refusal logged) {
      rounds = ROUNDS;
    }
    return true;
  }

  private static final class Initializer extends ChannelInitializer<Channel> {
    @Override
    protected void initChannel(Channel channel) {
      channel.pipeline().addLast(new Echo());
    }
  }

  private static final class Echo extends SimpleChannelInboundHandler<Integer> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, Integer round) {
      context.writeAndFlush(context.alloc().buffer().writeInt(round));
    }
  }
}
