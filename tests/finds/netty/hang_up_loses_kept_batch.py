"""A terminal hangs up while its channel's timer has a step open. That step's changes to @Kept
fields are then neither set back nor saved.

Each till keeps the sum of its confirmed sales. A timer from channelActive sends the sum to the
upstream under the next number of a shared row, and channelInactive sends what is left. Two
timers race for the row, and both terminals hang up meanwhile. There is no fault. With KIND=twice
one timer commits, and the gateway is killed in the CLOSED step. With CONTROL=1 the hang-up comes
after the timers' steps.
"""
import time
from nrig import CONTROL, Java, KIND, Upstream, ask_all, connect, need, run, until

APP = """
  static class Till extends SimpleChannelInboundHandler<String> {
    @Kept private long unsettled;
    private transient Future<?> timer;
    @Override public void channelActive(ChannelHandlerContext context) { timer = context.executor().scheduleAtFixedRate(this::settle, 3, 60, SECONDS); }
    @Override protected void channelRead0(ChannelHandlerContext context, String line) {
      unsettled += Long.parseLong(line);
      context.writeAndFlush("booked\\n");
    }
    @Override public void channelInactive(ChannelHandlerContext context) {
      timer.cancel(false);
      System.out.println("inactive");
      if (flags.contains("twice")) call(1000);
      settle();
      server.upstream(0).writeAndFlush("gone\\n");
    }
    private void settle() {
      if (unsettled == 0) return;
      long number = row("settlements") + 1, sum = unsettled;
      unsettled = 0;
      System.out.println("signing");
      call(1000);
      row("settlements", number);
      server.upstream(0).writeAndFlush("settle " + number + " " + sum + "\\n");
    }
  }
  static void build(ChannelPipeline pipeline) {
    lines(pipeline);
    if (CurrentStep.get().upstream() < 0) pipeline.addLast(blocking, "till", new Till());
  }
"""


def case(host):
    issuer, java = Upstream(), Java(host, APP, upstream=True)
    java.start()
    issuer.ready()
    socks = [connect() for _ in range(1 if KIND == "twice" else 2)]
    need(set(ask_all(socks, "100")), {"booked"})
    java.wait("signing", len(socks))
    if CONTROL:
        until(lambda: len(issuer.lines) == len(socks), "the settlements")
    for sock in socks:
        sock.close()
    if KIND == "twice":
        until(lambda: issuer.lines, "the settlement")
        java.wait("inactive")
        java.crash()
    until(lambda: issuer.lines.count("gone") == len(socks), "channelInactive")
    time.sleep(2)
    sums = [int(each.split()[2]) for each in issuer.lines if each.startswith("settle")]
    return (
        sum(sums) == 100 * len(socks),
        f"terminals were confirmed {100 * len(socks)}, and the upstream got {sum(sums)} in {len(sums)} settlements",
    )


run(case)
