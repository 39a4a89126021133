"""CC3. A handler has a record of its channel and its kept totals in a transient field. It adds that
to a list of the terminals that are online in channelActive, and removes it in channelInactive.
After a kill, five terminals hang up, and must leave the list. CONTROL=1 leaves the kill out.

KIND=lambda registers a lambda in place of the record.
"""
import sys
import time
sys.dont_write_bytecode = True
from nrig import CONTROL, Java, ask, ask_all, connect, need, run

APP = """
  static class Totals implements Serializable { static final long serialVersionUID = 1; long sum; }
  record Member(Channel channel, Totals totals) implements java.util.function.LongSupplier {
    public long getAsLong() { return totals.sum; }
  }
  static final List<java.util.function.LongSupplier> ONLINE = new ArrayList<>();
  static class Till extends SimpleChannelInboundHandler<String> {
    @Kept final Totals totals;
    private final transient java.util.function.LongSupplier member;
    Till(Channel channel, Totals mine) {
      totals = mine;
      member = flags.contains("lambda") ? () -> mine.sum : new Member(channel, mine);
    }
    @Override public void channelActive(ChannelHandlerContext context) { ONLINE.add(member); }
    @Override public void channelInactive(ChannelHandlerContext context) { ONLINE.remove(member); }
    @Override protected void channelRead0(ChannelHandlerContext context, String line) {
      if (line.equals("pay")) { totals.sum += 100; context.writeAndFlush("ok\\n"); return; }
      long sum = ONLINE.stream().mapToLong(it -> it.getAsLong()).sum();
      context.writeAndFlush(ONLINE.size() + " online with " + sum + "\\n");
    }
  }
  static void build(ChannelPipeline pipeline) {
    lines(pipeline).addLast("till", new Till(pipeline.channel(), new Totals()));
  }
"""


def case(host):
    java = Java(host, APP)
    java.start()
    socks, office = [connect() for _ in range(5)], connect()
    need(ask_all(socks, "pay"), ["ok"] * 5)
    need(ask(office, "report"), "6 online with 500")
    if not CONTROL:
        java.crash()
    before = ask(office, "report")
    for sock in socks:
        sock.close()
    time.sleep(3)
    got = [before, ask(office, "report")]
    return got == ["6 online with 500", "1 online with 0"], (
        f"before and after five hang-ups: {got}; {java.said('.*leads to.*|Refusal: .*')}")


run(case)
