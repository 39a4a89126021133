"""An IdleStateHandler that the sign-on adds cannot write, so its first heartbeat resets the
session. After a restart the same pipeline works.

The initializer builds that pipeline again from the state, as the manual asks. With CONTROL=1 the
gateway is killed before the first heartbeat.
"""
from nrig import CONTROL, Java, ask_all, connect, line, need, run, tally

APP = """
  static class Till extends SimpleChannelInboundHandler<String> {
    @Override protected void channelRead0(ChannelHandlerContext context, String seconds) {
      CurrentStep.get().setState(new byte[] {Byte.parseByte(seconds)});
      context.pipeline().addFirst("idle", new IdleStateHandler(0, Byte.parseByte(seconds), 0));
      context.writeAndFlush("welcome\\n");
    }
    @Override public void userEventTriggered(ChannelHandlerContext context, Object event) { context.writeAndFlush("heartbeat\\n"); }
  }
  static void build(ChannelPipeline pipeline) {
    byte[] state = CurrentStep.get().state();
    if (state.length > 0) pipeline.addLast("idle", new IdleStateHandler(0, state[0], 0));
    lines(pipeline).addLast("till", new Till());
  }
"""


def case(host):
    java = Java(host, APP)
    java.start()
    socks = [connect() for _ in range(5)]
    need(set(ask_all(socks, "2")), {"welcome"})
    if CONTROL:
        java.crash()
    got = [line(sock) for sock in socks]
    return (
        set(got) == {"heartbeat"},
        f"five terminals that agreed on a heartbeat: {tally(got)}; {java.said()}",
    )


run(case)
