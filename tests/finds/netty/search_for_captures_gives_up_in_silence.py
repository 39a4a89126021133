"""A listener's captured object is empty after a kill, if the search for it has stopped short.

The listener has its batch in a queue of its own with room for 2,000. KIND=short gives that queue
room for 1,000, and passes. With KIND=shared the batch is in a map that all listeners have captured.
KIND=lazy is the same, but makes a batch only if none was loaded, and passes. CONTROL=1 leaves the kill out.
"""
import sys
sys.dont_write_bytecode = True
from nrig import CONTROL, Java, Upstream, ask_all, connect, need, run, until

APP = """
  static class Batch implements Serializable { static final long serialVersionUID = 1; long sum; }
  static void settle(Batch it) { server.upstream(0).writeAndFlush("settle " + it.sum + "\\n"); }
  static final Map<Channel, Batch> OPEN = new java.util.concurrent.ConcurrentHashMap<>();
  static class Till extends SimpleChannelInboundHandler<String> {
    @Kept Batch batch;
    @Override public void channelActive(ChannelHandlerContext context) {
      Channel channel = context.channel();
      if (batch == null || !flags.contains("lazy")) batch = new Batch();
      if (flags.contains("shared") || flags.contains("lazy")) {
        Map<Channel, Batch> open = OPEN;
        open.put(channel, batch);
        channel.closeFuture().addListener(done -> settle(open.get(channel)));
      } else {
        int room = flags.contains("short") ? 1000 : 2000;
        Queue<Batch> due = new java.util.concurrent.ArrayBlockingQueue<>(room);
        due.add(batch);
        channel.closeFuture().addListener(done -> due.forEach(App::settle));
      }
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
