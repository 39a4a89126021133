"""A handler that a message adds captures a map's key, is not refused, and settles 0 after a kill.

The same capture is refused in a handler that is there from the opening (KIND=first, which is then
not staged). A refusal by name passes. CONTROL=1 leaves the kill out.
"""
import sys
sys.dont_write_bytecode = True
from nrig import CONTROL, Java, Upstream, ask_all, connect, need, run, until

APP = """
  static class Batch implements Serializable { static final long serialVersionUID = 1; long sum; }
  static void settle(Batch it) { server.upstream(0).writeAndFlush("settle " + it.sum + "\\n"); }
  static class Gate extends ChannelInboundHandlerAdapter {
    @Override public void channelRead(ChannelHandlerContext context, Object message) {
      if (context.pipeline().get("till") == null) {
        CurrentStep.get().setState(new byte[] {1});
        context.pipeline().addLast("till", new Till());
      }
      context.fireChannelRead(message);
    }
  }
  static class Till extends SimpleChannelInboundHandler<String> {
    @Kept final Map<Batch, String> currencies = new HashMap<>();
    @Override public void handlerAdded(ChannelHandlerContext context) {
      Batch batch = new Batch();
      currencies.put(batch, "EUR");
      context.channel().closeFuture().addListener(done -> settle(batch));
    }
    @Override protected void channelRead0(ChannelHandlerContext context, String line) {
      Batch batch = currencies.keySet().iterator().next();
      context.writeAndFlush("total " + (batch.sum += Long.parseLong(line)) + "\\n");
    }
  }
  static void build(ChannelPipeline pipeline) {
    lines(pipeline);
    if (CurrentStep.get().upstream() >= 0) return;
    pipeline.addLast("gate", new Gate());
    byte[] state = CurrentStep.get().state();
    if (flags.contains("first") || state != null && state.length > 0)
      pipeline.addLast("till", new Till());
  }
"""


def case(host):
    issuer, java = Upstream(), Java(host, APP, upstream=True)
    java.start()
    issuer.ready()
    socks = [connect() for _ in range(5)]
    first = ask_all(socks, "100")
    if first == ["<reset>"] * 5:
        java.wait("is captured")
        return True, java.said()
    need(first, ["total 100"] * 5)
    if not CONTROL:
        java.crash()
    need(ask_all(socks, "200"), ["total 300"] * 5)
    for sock in socks:
        sock.close()
    until(lambda: len(issuer.lines) == 5, "the settlements")
    return issuer.lines == ["settle 300"] * 5, (
        f"each was told total 300, and the upstream got {issuer.lines}; {java.said()}")


run(case)
