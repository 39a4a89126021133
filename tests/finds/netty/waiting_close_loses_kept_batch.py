"""A timer settles a kept sum, and so does channelInactive, which also uses a kept attribute of the upstream.

A terminal sells for 100 and hangs up while the upstream is in a step of 3 s. Exactly 100 must be settled.
KIND=race: there is no fault, and the step of the timer loses a race. KIND=kill: the gateway is killed. With CONTROL=1 the upstream is idle.
"""
import sys
sys.dont_write_bytecode = True
from nrig import CONTROL, Java, KIND, Upstream, ask, connect, need, run, say, time

APP = """
  static final AttributeKey<Integer> GONE = Declare.keptAttribute("gone");
  static class Till extends SimpleChannelInboundHandler<String> {
    @Kept private long sum;
    private transient Future<?> timer;
    void settle(long pause) {
      if (sum == 0) return;
      long total = row("settled");
      System.out.println("settling");
      call(pause);
      row("settled", total + sum);
      sum = 0;
    }
    @Override public void channelActive(ChannelHandlerContext context) {
      timer = context.executor().scheduleAtFixedRate(() -> settle(300), 1500, 1500, MILLISECONDS);
    }
    @Override protected void channelRead0(ChannelHandlerContext context, String line) {
      if (line.equals("sale")) sum += 100;
      if (line.equals("cash")) row("settled", row("settled") + 1);
      context.writeAndFlush(row("settled") + "\\n");
    }
    @Override public void channelInactive(ChannelHandlerContext context) {
      timer.cancel(false);
      if (server.upstream(0) != null) server.upstream(0).attr(GONE).set(1);
      settle(0);
    }
  }
  static class Issuer extends SimpleChannelInboundHandler<String> {
    @Override protected void channelRead0(ChannelHandlerContext context, String line) { System.out.println("busy"); call(3000); }
  }
  static final StepExecutorGroup slow = new StepExecutorGroup(1, new DefaultThreadFactory("slow", true));
  static void build(ChannelPipeline pipeline) {
    if (((HoldfastChannel) pipeline.channel()).upstream() < 0) lines(pipeline).addLast(blocking, "till", new Till());
    else lines(pipeline).addLast(slow, "issuer", new Issuer());
  }
"""


def case(host):
    issuer = Upstream()
    java = Java(host, APP, upstream=True)
    java.start()
    issuer.ready()
    other = connect()
    need(ask(other, "total"), "0")
    if not CONTROL:
        say(issuer.socks[0], "work")
        java.wait("busy")
    sock = connect()
    need(ask(sock, "sale"), "0")
    sock.close()
    java.wait("settling")
    if KIND == "kill":
        time.sleep(0.7)
        java.crash()
    else:
        ask(other, "cash")
    time.sleep(6)
    settled = int(ask(other, "total")) - (KIND != "kill")
    return settled == 100, f"100 was confirmed, and {settled} is settled"


run(case)
