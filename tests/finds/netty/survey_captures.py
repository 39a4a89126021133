"""Survey of captures."""
import sys
import time
import socket

sys.dont_write_bytecode = True
sys.path.insert(0, "tests/finds/netty")
from nrig import CONTROL, Java, Upstream, ask_all, run

WAYS = "field dropped registry registry registry added addedset addedlist view self queue big weak future group begun".split()
APP = """
  static final List<String> WAYS = List.of("%s".split(" "));
  static class Batch implements Serializable { static final long serialVersionUID = 1; long sum; }
  static class Books { final Map<Channel, Batch> open = new java.util.concurrent.ConcurrentHashMap<>(); }
  static final Books BOOKS = new Books();
  static int at(Channel c) { return ((java.net.InetSocketAddress) c.remoteAddress()).getPort() - 20000; }
  static void settle(String way, Batch batch) { server.upstream(0).writeAndFlush(way + " " + batch.sum + "\\n"); }
  static class Gate extends ChannelInboundHandlerAdapter {
    @Override public void channelRead(ChannelHandlerContext c, Object m) {
      if (c.pipeline().get("till") == null) { CurrentStep.get().setState(new byte[] {1}); c.pipeline().addLast("till", new Till()); }
      c.fireChannelRead(m);
    }
  }
  static class Till extends SimpleChannelInboundHandler<String> {
    @Kept Batch one;
    @Kept final Map<String, Batch> named = new HashMap<>();
    @Kept final List<Batch> list = new ArrayList<>();
    @Kept final Map<Integer, Batch> numbered = new HashMap<>();
    @Kept final Map<Batch, String> keys = new HashMap<>();
    @Override public void handlerAdded(ChannelHandlerContext context) {
      String kind = WAYS.get(at(context.channel())), way = kind + at(context.channel());
      if (!kind.startsWith("added")) return;
      Batch batch = new Batch();
      if (kind.equals("added")) one = batch;
      if (kind.equals("addedset")) keys.put(batch, "open");
      if (kind.equals("addedlist")) { list.add(batch); list.add(new Batch()); }
      context.channel().closeFuture().addListener(done -> settle(way, batch));
    }
    @Override public void channelActive(ChannelHandlerContext context) {
      String kind = WAYS.get(at(context.channel())), way = kind + at(context.channel());
      if (kind.startsWith("added")) return;
      ChannelFuture closed = context.channel().closeFuture();
      Batch batch = new Batch();
      one = batch;
      switch (kind) {
        case "registry" -> { Books books = BOOKS; books.open.put(context.channel(), batch); closed.addListener((ChannelFuture done) -> settle(way, books.open.remove(done.channel()))); }
        case "view" -> { named.put("a", batch); var view = Collections.unmodifiableCollection(named.values()); closed.addListener(done -> view.forEach(each -> settle(way, each))); }
        case "queue" -> { var q = new java.util.concurrent.ConcurrentLinkedQueue<Batch>(); q.add(batch); closed.addListener(done -> settle(way, q.peek())); }
        case "big" -> { var q = new java.util.concurrent.ArrayBlockingQueue<Batch>(2000); q.add(batch); closed.addListener(done -> settle(way, q.peek())); }
        case "future" -> { var f = new java.util.concurrent.CompletableFuture<Void>(); f.thenRun(() -> settle(way, batch)); closed.addListener(done -> f.complete(null)); }
        case "group" -> { var p = context.newPromise(); p.addListener(d -> settle(way, batch)); closed.addListener(done -> p.setSuccess()); }
        case "self" -> { class L extends ChannelInboundHandlerAdapter implements ChannelFutureListener { transient Batch b = batch; public void operationComplete(ChannelFuture f) { settle(way, b); } } closed.addListener(new L()); }
        default -> closed.addListener(done -> settle(way, batch));
      }
    }
    @Override protected void channelRead0(ChannelHandlerContext context, String line) {
      Batch batch = one != null ? one : !keys.isEmpty() ? keys.keySet().iterator().next() : list.get(0);
      context.writeAndFlush("total " + (batch.sum += Long.parseLong(line)) + "\\n");
      if (WAYS.get(at(context.channel())).equals("dropped") && batch.sum == 300) one = new Batch();
    }
  }
  static void build(ChannelPipeline pipeline) {
    lines(pipeline);
    if (CurrentStep.get().upstream() >= 0) return;
    boolean later = WAYS.get(at(pipeline.channel())).startsWith("added");
    if (later) pipeline.addLast("gate", new Gate());
    byte[] state = CurrentStep.get().state();
    if (!later || state != null && state.length > 0) pipeline.addLast("till", new Till());
  }
""" % " ".join(
    WAYS
)


def case(host):
    issuer, java = Upstream(), Java(host, APP, upstream=True)
    java.start()
    issuer.ready()
    socks = [
        socket.create_connection(("198.18.0.1", 7000), 30, ("198.18.0.2", 20000 + i))
        for i in range(len(WAYS))
    ]
    print(ask_all(socks, "100"))
    print(ask_all(socks, "200"))
    if not CONTROL:
        java.crash()
    time.sleep(1.5)
    for sock in socks:
        sock.close()
    time.sleep(4)
    return (
        all(each.endswith(" 300") for each in issuer.lines),
        f"{sorted(set(issuer.lines))}; {java.said()}",
    )


run(case)
