"""A listener or timer from channelActive has captured a kept object, and has an empty one after a kill.

Each terminal's channelActive keeps or captures its batch in another way. The listener of
closeFuture() settles it. CONTROL=1 leaves the kill out.
"""
import sys
import time
sys.dont_write_bytecode = True
from nrig import CONTROL, Java, Upstream, ask_all, need, run, until

WAYS = "field set front numbered list cell consumer chained nested timer pooled".split()
APP = """
  static final List<String> WAYS = List.of("%s".split(" "));
  static class Batch implements Serializable { static final long serialVersionUID = 1; long sum; }
  static class Till extends SimpleChannelInboundHandler<String> {
    @Kept Batch one;
    @Kept final Set<Batch> set = new HashSet<>();
    @Kept final Deque<Batch> newestFirst = new ArrayDeque<>();
    @Kept final Map<Integer, Batch> byNumber = new HashMap<>();
    @Kept int batches;
    static void settle(String way, Batch batch) { server.upstream(0).writeAndFlush(way + " " + batch.sum + "\\n"); }
    @Override public void channelActive(ChannelHandlerContext context) {
      String way = WAYS.get(((java.net.InetSocketAddress) context.channel().remoteAddress()).getPort() - 20000);
      ChannelFuture closed = context.channel().closeFuture();
      Batch batch = new Batch();
      switch (way) {
        case "set" -> set.add(batch);
        case "front" -> newestFirst.push(batch);
        case "numbered" -> byNumber.put(++batches, batch);
        default -> one = batch;
      }
      switch (way) {
        case "list" -> { List<Batch> all = List.of(batch); closed.addListener(done -> all.forEach(each -> settle(way, each))); }
        case "cell" -> { Optional<Batch> maybe = Optional.of(batch); closed.addListener(done -> maybe.ifPresent(each -> settle(way, each))); }
        case "consumer" -> { Runnable task = () -> settle(way, batch); closed.addListener(done -> task.run()); }
        case "chained" -> { java.util.function.Consumer<String> task = text -> settle(text, batch), both = task.andThen(text -> {}); closed.addListener(done -> both.accept(way)); }
        case "nested" -> context.executor().execute(() -> closed.addListener(done -> settle(way, batch)));
        case "timer", "pooled" -> (way.equals("timer") ? context.executor() : blocking.next()).scheduleAtFixedRate(() -> { if (one.sum == 300) settle(way, batch); }, 300, 300, MILLISECONDS);
        default -> closed.addListener(done -> settle(way, batch));
      }
    }
    @Override protected void channelRead0(ChannelHandlerContext context, String line) {
      Batch batch = one != null ? one : !set.isEmpty() ? set.iterator().next() : batches > 0 ? byNumber.get(batches) : newestFirst.peek();
      context.writeAndFlush("total " + (batch.sum += Long.parseLong(line)) + "\\n");
    }
  }
  static void build(ChannelPipeline pipeline) {
    lines(pipeline);
    if (CurrentStep.get().upstream() < 0) pipeline.addLast("till", new Till());
  }
""" % " ".join(WAYS)


def case(host):
    import socket
    issuer, java = Upstream(), Java(host, APP, upstream=True)
    java.start()
    issuer.ready()
    socks = [socket.create_connection(("198.18.0.1", 7000), 30, ("198.18.0.2", 20000 + i)) for i in range(len(WAYS))]
    need(ask_all(socks, "100"), ["total 100"] * len(WAYS))
    if not CONTROL:
        java.crash()
    need(ask_all(socks, "200"), ["total 300"] * len(WAYS))
    time.sleep(1.5)
    for sock in socks:
        sock.close()
    until(lambda: len({each.split()[0] for each in issuer.lines}) == len(WAYS), "the settlements")
    return all(each.endswith(" 300") for each in issuer.lines), f"each was told total 300, and the upstream got: {sorted(set(issuer.lines))}; {java.said()}"


run(case)
