"""A listener that has captured a kept record has another one after a kill.

channelActive keeps a record with the shift's number, which comes from a row. The listener of
closeFuture() closes that shift at the upstream. CONTROL=1 leaves the kill out.
"""
import sys
sys.dont_write_bytecode = True
from nrig import CONTROL, Java, Upstream, ask, ask_all, connect, need, run, until

APP = """
  record Shift(long number) implements Serializable {}
  static class Till extends SimpleChannelInboundHandler<String> {
    @Kept Shift shift;
    @Override public void channelActive(ChannelHandlerContext context) {
      Shift mine = shift = new Shift(row("shifts") + 1);
      row("shifts", mine.number());
      context.channel().closeFuture().addListener(
          done -> server.upstream(0).writeAndFlush("shift " + mine.number() + "\\n"));
    }
    @Override protected void channelRead0(ChannelHandlerContext context, String line) {
      context.writeAndFlush("shift " + shift.number() + "\\n");
    }
  }
  static void build(ChannelPipeline pipeline) {
    lines(pipeline);
    if (CurrentStep.get().upstream() < 0) pipeline.addLast("till", new Till());
  }
"""


def case(host):
    issuer, java = Upstream(), Java(host, APP, upstream=True)
    java.start()
    issuer.ready()
    socks, shifts = [], [f"shift {i + 1}" for i in range(5)]
    for shift in shifts:
        socks.append(connect())
        need(ask(socks[-1], "which"), shift)
    if not CONTROL:
        java.crash()
    need(ask_all(socks, "which"), shifts)
    for sock in socks:
        sock.close()
    until(lambda: len(issuer.lines) == 5, "the ends of the shifts")
    return sorted(issuer.lines) == shifts, (
        f"the terminals had shifts 1 to 5, and the upstream got {issuer.lines}; {java.said()}")


run(case)
