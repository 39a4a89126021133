"""CC2. A sign-on is forwarded to an upstream with a numbering encoder, and its handler then leaves
the pipeline. The message refers to a service in a transient field, and the handler counts the
sign-on in that service's AtomicLong. CONTROL=1 counts before the write.

KIND=stays leaves the pipeline alone, and shows how often each sign-on runs.
"""
import sys
sys.dont_write_bytecode = True
from nrig import Java, Upstream, ask, connect, run, tally

APP = """
  static class Route {
    final String name = "visa";
    final java.util.concurrent.atomic.AtomicLong sent =
        new java.util.concurrent.atomic.AtomicLong();
  }
  static final Route ROUTE = new Route();
  static class Request implements Serializable {
    static final long serialVersionUID = 1;
    final String text;
    final transient Route route = ROUTE;
    Request(String text) { this.text = text; }
  }
  static class Encoder extends MessageToMessageEncoder<Request> {
    @Kept private int trace;
    @Override protected void encode(ChannelHandlerContext context, Request it, List<Object> out) {
      out.add(++trace + " " + it.route.name + " " + it.text + "\\n");
    }
  }
  static class SignOn extends SimpleChannelInboundHandler<String> {
    @Override protected void channelRead0(ChannelHandlerContext context, String line) {
      if (flags.contains("control")) ROUTE.sent.incrementAndGet();
      server.upstream(0).writeAndFlush(new Request(line));
      if (!flags.contains("control")) ROUTE.sent.incrementAndGet();
      context.writeAndFlush("welcome " + ROUTE.sent + "\\n");
      if (flags.contains("stays")) return;
      CurrentStep.get().setState(new byte[] {1});
      context.pipeline().remove(this);
    }
  }
  static void build(ChannelPipeline pipeline) {
    lines(pipeline);
    byte[] state = CurrentStep.get().state();
    if (CurrentStep.get().upstream() >= 0) pipeline.addLast(new Encoder());
    else if (state == null || state.length == 0) pipeline.addLast("sign-on", new SignOn());
  }
"""


def case(host):
    issuer, java = Upstream(), Java(host, APP, upstream=True)
    java.start()
    issuer.ready()
    got = [ask(connect(), "sign on", 5) for _ in range(5)]
    said = java.said()
    return all(each.startswith("welcome") for each in got), (
        f"the terminals got {tally(got)}, and the upstream {len(issuer.lines)} lines; {said}")


run(case)
