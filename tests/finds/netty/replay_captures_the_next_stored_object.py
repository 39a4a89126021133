"""A listener gets the wrong stored object after a kill, if channelActive takes the next of several.

The constructor makes three batches under numbers. channelActive takes the next one, keeps it in a
field and captures it. CONTROL=1 leaves the kill out.
"""
import sys
sys.dont_write_bytecode = True
from nrig import CONTROL, Java, Upstream, ask_all, connect, need, run, until

APP = """
  static class Batch implements Serializable { static final long serialVersionUID = 1; long sum; }
  static void settle(Batch it) { server.upstream(0).writeAndFlush("settle " + it.sum + "\\n"); }
  static class Till extends SimpleChannelInboundHandler<String> {
    @Kept final Map<Integer, Batch> batches = new HashMap<>();
    @Kept int used;
    @Kept Batch batch;
    Till() { for (int i = 1; i <= 3; i++) batches.put(i, new Batch()); }
    @Override public void channelActive(ChannelHandlerContext context) {
      Batch mine = batch = batches.get(++used);
      context.channel().closeFuture().addListener(done -> settle(mine));
    }
    @Override protected void channelRead0(ChannelHandlerContext context, String line) {
      context.writeAndFlush("total " + (batch.sum += Long.parseLong(line)) + "\\n");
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
    socks = [connect() for _ in range(5)]
    need(ask_all(socks, "100"), ["total 100"] * 5)
    if not CONTROL:
        java.crash()
    need(ask_all(socks, "200"), ["total 300"] * 5)
    for sock in socks:
        sock.close()
    until(lambda: len(issuer.lines) == 5, "the settlements")
    return issuer.lines == ["settle 300"] * 5, (
        f"each was told total 300, and the upstream got {issuer.lines}; {java.said()}")


run(case)
