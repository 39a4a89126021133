"""channelActive makes the kept session object, and its listener or timer has that object. After
a restart they have an empty one, and nothing says so.

The listener of closeFuture() settles the batch. The terminals hang up after a kill. CONTROL=1
leaves the kill out.
"""
from nrig import CONTROL, Java, Upstream, ask_all, connect, need, run, tally, until

APP = """
  static class Batch implements Serializable { static final long serialVersionUID = 1; long sum; }
  static final AttributeKey<Batch> BATCH = Declare.keptAttribute("batch");
  static class Till extends SimpleChannelInboundHandler<String> {
    @Override public void channelActive(ChannelHandlerContext context) {
      Batch batch = new Batch();
      context.channel().attr(BATCH).set(batch);
      context.channel().closeFuture().addListener(closed -> server.upstream(0).writeAndFlush("settle " + batch.sum + "\\n"));
    }
    @Override protected void channelRead0(ChannelHandlerContext context, String line) {
      context.writeAndFlush("total " + (context.channel().attr(BATCH).get().sum += Long.parseLong(line)) + "\\n");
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
    if "total 100" not in ask_all(socks, "100"):
        java.wait("Refusal")
        return True, java.said()
    if not CONTROL:
        java.crash()
    need(set(ask_all(socks, "200")), {"total 300"})
    for sock in socks:
        sock.close()
    until(lambda: len(issuer.lines) == 5, "the settlements")
    return (
        set(issuer.lines) == {"settle 300"},
        f"five terminals were told total 300, and the upstream got: {tally(issuer.lines)}",
    )


run(case)
