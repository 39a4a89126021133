"""A step that has already lost its race sees two rows from different moments, and throws. It is
not delivered again: its session is reset.

Every step keeps the rule that the row "open batch" names a row that exists. A sale reads the
first, calls its HSM and reads the second, while another terminal's step closes the batch and
opens the next. With KIND=caught, exceptionCaught declines the good sale instead. With CONTROL=1
the handler tolerates the missing row, so that the same attempt reaches its commit.
"""
from nrig import Java, ask, connect, line, need, run, say, tally

APP = """
  static class Till extends SimpleChannelInboundHandler<String> {
    @Override protected void channelRead0(ChannelHandlerContext context, String line) {
      Step step = CurrentStep.get();
      long open = row("open batch");
      if (line.equals("next batch")) {
        step.take("batch " + open);
        row("batch " + ++open, 0);
        row("open batch", open);
      } else {
        System.out.println("calling");
        call(1000);
        byte[] batch = step.get("batch " + open);
        if (batch == null && flags.contains("control")) batch = new byte[] {'0'};
        row("batch " + open, Long.parseLong(new String(batch, UTF_8)) + 100);
      }
      context.writeAndFlush("batch " + open + "\\n");
    }
    @Override public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      if (flags.contains("caught")) context.writeAndFlush("declined\\n"); else context.fireExceptionCaught(cause);
    }
  }
  static void build(ChannelPipeline pipeline) { lines(pipeline).addLast(blocking, "till", new Till()); }
"""


def case(host):
    java = Java(host, APP)
    java.start()
    office, socks = connect(), [connect() for _ in range(3)]
    need(ask(office, "next batch"), "batch 1")
    for sock in socks:
        say(sock, "sale")
    java.wait("calling", 3)
    need(ask(office, "next batch"), "batch 2")
    got = [line(sock) for sock in socks]
    return set(got) == {"batch 2"}, f"three good sales that lost a race: {tally(got)}"


run(case)
