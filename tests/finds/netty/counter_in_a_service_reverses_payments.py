"""CC2. A payment goes to an upstream with a numbering encoder, and refers to its route in a
transient field. The handler then notes a time-out in that route's ConcurrentHashMap, and the answer
cancels it. No approved payment may be reversed. CONTROL=1 notes the time-out before the write.
"""
import sys
import time
sys.dont_write_bytecode = True
from nrig import Java, Upstream, ask, connect, need, run

APP = """
  static class Route {
    final String name = "visa";
    final Map<String, Future<?>> limits = new java.util.concurrent.ConcurrentHashMap<>();
  }
  static final Route ROUTE = new Route();
  static class Request implements Serializable {
    static final long serialVersionUID = 1;
    final String text;
    final transient Route route = ROUTE;
    Request(String text) { this.text = text; }
  }
  static void forward(String text) { server.upstream(0).writeAndFlush(new Request(text)); }
  static class Encoder extends MessageToMessageEncoder<Request> {
    @Kept private int trace;
    @Override protected void encode(ChannelHandlerContext context, Request it, List<Object> out) {
      out.add(++trace + " " + it.route.name + " " + it.text + "\\n");
    }
  }
  static class Issuer extends SimpleChannelInboundHandler<String> {
    @Override protected void channelRead0(ChannelHandlerContext context, String id) {
      ROUTE.limits.remove(id).cancel(false);
      server.channel(row(id)).writeAndFlush("approved\\n");
    }
  }
  static class Till extends SimpleChannelInboundHandler<String> {
    @Override protected void channelRead0(ChannelHandlerContext context, String id) {
      row(id, ((HoldfastChannel) context.channel()).connection());
      if (!flags.contains("control")) forward("pay " + id);
      Runnable reverse = () -> loop.begin(() -> forward("reverse " + id));
      ROUTE.limits.put(id, context.executor().schedule(reverse, 2, SECONDS));
      if (flags.contains("control")) forward("pay " + id);
    }
  }
  static void build(ChannelPipeline pipeline) {
    if (CurrentStep.get().upstream() >= 0) lines(pipeline).addLast(new Encoder(), new Issuer());
    else lines(pipeline).addLast(new Till());
  }
"""


def case(host):
    issuer = Upstream(lambda text: text.split()[-1] if " pay " in text else None)
    java = Java(host, APP, upstream=True)
    java.start()
    issuer.ready()
    socks = [connect() for _ in range(5)]
    need([ask(sock, f"p{i}", 1.5) for i, sock in enumerate(socks)], ["approved"] * 5)
    time.sleep(4)
    reversals = sum(" reverse " in each for each in issuer.lines)
    return reversals == 0, f"{reversals} of 5 approved payments were reversed; {java.said()}"


run(case)
