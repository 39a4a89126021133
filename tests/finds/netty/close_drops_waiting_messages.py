"""Acknowledged messages that wait when their Netty channel is closed must be handled or kept as rows.

KIND=pause: the channel is paused, and a timer closes it. KIND=many: stepsPerConnection is 8, and the first message closes.
KIND=race: with default options, another terminal's step closes the channel while the first advice's step is open, and makes that lose a race.
With CONTROL=1 there is no pause, one step at a time, and no race.
"""
import sys
sys.dont_write_bytecode = True
from nrig import Java, KIND, ask, connect, line, need, run, say, time, unacknowledged, until

APP = """
  static Options options(Options options) { return flags.contains("many") && !flags.contains("control") ? options.stepsPerConnection(8) : options; }
  static volatile Channel victim;
  static class Till extends SimpleChannelInboundHandler<String> {
    @Kept private int count;
    @Override protected void channelRead0(ChannelHandlerContext context, String line) {
      Step step = CurrentStep.get();
      if (line.equals("count")) {
        context.writeAndFlush(step.rows("advice").size() + " " + step.rows("holdfast/undelivered/").size() + "\\n");
      } else if (line.equals("first")) {
        call(500);
        if (flags.contains("pause") && !flags.contains("control")) {
          context.channel().config().setAutoRead(false);
          context.executor().schedule(() -> context.close(), 1, SECONDS);
        } else context.close();
      } else if (line.equals("kick")) {
        if (!flags.contains("control")) row("merchant", 1);
        victim.close();
      } else {
        victim = context.channel();
        long total = row("merchant");
        call(1000);
        row(line, total + 100);
      }
    }
    @Override public void channelInactive(ChannelHandlerContext context) { System.out.println("inactive"); }
  }
  static void build(ChannelPipeline pipeline) { lines(pipeline).addLast(blocking, "till", new Till()); }
"""


def case(host):
    java = Java(host, APP)
    java.start()
    sock = connect()
    need(ask(sock, "count"), "0 0")
    other = connect()
    need(ask(other, "count"), "0 0")
    say(sock, "first\n" * (KIND != "race") + "\n".join(f"advice {i}" for i in range(10)))
    until(lambda: not unacknowledged(sock), "the acknowledgment")
    if KIND == "race":
        time.sleep(0.3)
        say(other, "kick")
    need(line(sock), "<closed>")
    sock.close()
    java.wait("inactive")
    time.sleep(2)
    booked, kept = map(int, ask(connect(), "count").split())
    return booked + kept >= 10, f"of 10 acknowledged advices, {booked} are booked and {kept} are kept as rows"


run(case)
