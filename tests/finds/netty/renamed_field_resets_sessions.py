"""A release that cannot load a stored field does not stop with the sessions held, if a step has
changed their pipelines. It resets them, and their fields are gone.

A sign-on replaces its handler by "till", and the initializer builds that pipeline again from the
state. Five terminals have signed on and have sales, and five have not. The next release renames
the kept field. With KIND=constant it only adds a final field to that handler, and with
KIND=setting it only changes a time-out in the application object that encloses the handler, as
NettySwitch encloses its own. The operator rolls back after 5 s. With CONTROL=1 no step changes
the pipeline, since the sign-on handler stays in it.
"""
import time
from nrig import Java, KIND, Upstream, ask_all, connect, need, run, tally

APP = """
  static class SignOn extends SimpleChannelInboundHandler<String> {
    @Override protected void channelRead0(ChannelHandlerContext context, String line) {
      if (!line.equals("sign on")) { context.fireChannelRead(line); return; }
      CurrentStep.get().setState(new byte[] {1});
      context.writeAndFlush("welcome\\n");
      if (!flags.contains("control")) context.pipeline().replace(this, "till", app.new Till());
    }
  }
  static final App app = new App();
  private final Duration issuerTimeout = Duration.ofSeconds(30);
  class Till extends SimpleChannelInboundHandler<String> {
    @Kept private long sum;
    @Override protected void channelRead0(ChannelHandlerContext context, String line) { context.writeAndFlush("total " + (sum += Long.parseLong(line)) + "\\n"); }
    @Override public void channelInactive(ChannelHandlerContext context) { server.upstream(0).writeAndFlush("settle " + sum + "\\n"); }
  }
  static void build(ChannelPipeline pipeline) {
    boolean isOn = CurrentStep.get().state().length > 0, both = flags.contains("control");
    lines(pipeline);
    if (both || !isOn) pipeline.addLast("sign-on", new SignOn());
    if (both || isOn) pipeline.addLast("till", app.new Till());
  }
"""
NEXT = APP.replace(
    *{
        "": ("sum", "cents"),
        "constant": ("@Kept", "private final long floor = 0; @Kept"),
        "setting": ("(30)", "(20)"),
    }[KIND]
)


def case(host):
    issuer, java = Upstream(), Java(host, APP, upstream=True, next=NEXT)
    java.start()
    issuer.ready()
    socks, others = [connect() for _ in range(5)], [connect() for _ in range(5)]  # noqa: F841
    need(set(ask_all(socks, "sign on")), {"welcome"})
    need(set(ask_all(socks, "100")), {"total 100"})
    java.crash()
    need(set(ask_all(socks, "200")), {"total 300"})
    java.stop()
    java.start(release="next")
    time.sleep(5)
    stopped = not java.runs()
    java.stop()
    java.start()
    got = ask_all(socks, "1")
    return (
        set(got) == {"total 301"},
        f"the release stopped itself: {stopped}; after the rollback: {tally(got)}; the upstream got: {tally(issuer.lines) or 'nothing'}",
    )


run(case)
