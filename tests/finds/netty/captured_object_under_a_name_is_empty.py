"""A listener from channelActive has captured a kept object directly, and has an empty one after a kill.

Each terminal keeps its batch in another way. CONTROL=1 leaves the kills out. WAYS chooses some.
The ways "twonumbers" and "listed" are refused by name, and so are not among the default ones.
"""
import os
import socket
import sys
sys.dont_write_bytecode = True
from nrig import CONTROL, Java, Upstream, ask_all, need, run, until

WAYS = os.environ.get("WAYS", "field number counted random second fixedname lazy lazymap").split()
APP = """
  static final List<String> WAYS = List.of("%s".split(" "));
  static class Batch implements Serializable { static final long serialVersionUID = 1; long sum; }
  static class Till extends SimpleChannelInboundHandler<String> {
    @Kept Batch one;
    @Kept final Map<Object, Batch> batches = new HashMap<>();
    @Kept final List<Batch> all = new ArrayList<>();
    @Kept String name;
    @Kept int number;
    @Override public void channelActive(ChannelHandlerContext context) {
      String way = WAYS.get(((java.net.InetSocketAddress) context.channel().remoteAddress()).getPort() - 20000);
      Batch made = new Batch();
      switch (way) {
        case "field" -> one = made;
        case "lazy" -> { if (one == null) one = made; made = one; }
        case "lazymap" -> made = batches.computeIfAbsent(name = "sales", key -> new Batch());
        case "number" -> batches.put(++number, made);
        case "twonumbers" -> { batches.put(++number, new Batch()); batches.put(++number, made); }
        case "second" -> { if (all.isEmpty()) { all.add(new Batch()); all.get(0).sum = 777; } all.add(one = made); }
        case "listed" -> { if (all.isEmpty()) { all.add(new Batch()); all.get(0).sum = 777; } all.add(made); }
        case "fixedname" -> batches.put(name = "sales", made);
        case "counted" -> batches.put(name = "batch " + ++number, made);
        case "random" -> batches.put(name = UUID.randomUUID().toString(), made);
      }
      Batch batch = made;
      context.channel().closeFuture().addListener(done -> server.upstream(0).writeAndFlush(way + " " + batch.sum + "\\n"));
    }
    @Override protected void channelRead0(ChannelHandlerContext context, String line) {
      Batch batch = one != null ? one : !all.isEmpty() ? all.get(1) : name != null ? batches.get(name) : batches.get(number);
      context.writeAndFlush("total " + (batch.sum += Long.parseLong(line)) + "\\n");
    }
  }
  static void build(ChannelPipeline pipeline) {
    lines(pipeline);
    if (CurrentStep.get().upstream() < 0) pipeline.addLast("till", new Till());
  }
""" % " ".join(WAYS)


def case(host):
    issuer, java = Upstream(), Java(host, APP, upstream=True)
    java.start()
    issuer.ready()
    socks = [socket.create_connection(("198.18.0.1", 7000), 30, ("198.18.0.2", 20000 + i)) for i in range(len(WAYS))]
    for total in (100, 200, 300):
        if total > 100 and not CONTROL:
            java.crash()
        need(ask_all(socks, "100"), [f"total {total}"] * len(WAYS))
    for sock in socks:
        sock.close()
    until(lambda: len(issuer.lines) == len(WAYS), "the settlements")
    return all(each.endswith(" 300") for each in issuer.lines), f"each was told total 300, and the upstream got: {sorted(issuer.lines)}; {java.said()}"


run(case)
