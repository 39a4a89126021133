"""A handler's large cache uses up the search for captures, so a listener settles an empty batch.

The handler has a table of 50,000 card ranges in a transient field. Its listener has captured the
kept batch inside other objects, as WAY says. CONTROL=1 has a table of 50.
"""
import os
import socket
import sys
sys.dont_write_bytecode = True
from nrig import CONTROL, Java, Upstream, ask_all, need, run, until

WAYS = {"map": ('var held = new HashMap<String, Report>(); held.put("day", new Report(batch));', 'held.get("day").batch()'),
        "own": ("var held = new Box<>(new Box<>(new Box<>(new Report(batch))));", "held.item().item().item().batch()")}
APP = """
  static class Batch implements Serializable { static final long serialVersionUID = 1; long sum; }
  record Report(Batch batch) {}
  record Box<T>(T item) {}
  static final Map<Integer, String> RANGES = new HashMap<>();
  static { for (int i = 0; i < %d; i++) RANGES.put(i, "issuer"); }
  static class Till extends SimpleChannelInboundHandler<String> {
    private final transient Map<Integer, String> ranges = RANGES;
    @Kept Batch batch;
    @Override public void channelActive(ChannelHandlerContext context) {
      batch = new Batch();
      %s
      context.channel().closeFuture().addListener(done -> server.upstream(0).writeAndFlush("settle " + %s.sum + "\\n"));
    }
    @Override protected void channelRead0(ChannelHandlerContext context, String line) {
      context.writeAndFlush("total " + (batch.sum += Long.parseLong(line)) + "\\n");
    }
  }
  static void build(ChannelPipeline pipeline) {
    lines(pipeline);
    if (CurrentStep.get().upstream() < 0) pipeline.addLast("till", new Till());
  }
""" % (50 if CONTROL else 50000, *WAYS[os.environ.get("WAY", "map")])


def case(host):
    issuer, java = Upstream(), Java(host, APP, upstream=True)
    java.start()
    issuer.ready()
    socks = [socket.create_connection(("198.18.0.1", 7000), 30, ("198.18.0.2", 20000 + i)) for i in range(4)]
    need(ask_all(socks, "100"), ["total 100"] * 4)
    java.crash()
    need(ask_all(socks, "100"), ["total 200"] * 4)
    for sock in socks:
        sock.close()
    until(lambda: len(issuer.lines) == 4, "the settlements")
    return set(issuer.lines) == {"settle 200"}, f"each was told total 200, and the upstream got: {sorted(issuer.lines)}; {java.said()}"


run(case)
