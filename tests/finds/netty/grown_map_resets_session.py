"""A @Kept HashMap grows its table in a step that is then undone. The session is reset, although
only its own steps touched the map.

Ten terminals keep their sales by reference, and the 13th makes the map grow. That step loses a
race for a shared row, or with KIND=exception it throws and exceptionCaught declines it.
CONTROL=1 does the same at the 12th sale. With KIND=attributes the user has no map: the step sets
a fourth kept attribute, and in the control a third.
"""
from nrig import CONTROL, Java, KIND, ask, ask_all, connect, need, run, tally

APP = """
  static class Till extends SimpleChannelInboundHandler<String> {
    static final List<AttributeKey<String>> KEYS = List.of("terminal", "merchant", "session", "batch").stream().map(Declare::<String>keptAttribute).toList();
    @Kept private int count;
    @Kept private final Map<String, Long> sales = new HashMap<>();
    @Override protected void channelRead0(ChannelHandlerContext context, String line) {
      String[] words = line.split(" ");
      long total = row("merchant");
      if (flags.contains("attributes")) context.channel().attr(KEYS.get(count)).set(words[0]); else sales.put(words[0], 100L);
      count++;
      if (words[1].equals("bad")) throw new IllegalArgumentException("no such card");
      call(Long.parseLong(words[1]));
      row("merchant", total + 100);
      context.writeAndFlush("approved " + count + "\\n");
    }
    @Override public void exceptionCaught(ChannelHandlerContext context, Throwable cause) { context.writeAndFlush("declined " + count + "\\n"); }
  }
  static void build(ChannelPipeline pipeline) { lines(pipeline).addLast(flags.contains("exception") ? null : blocking, "till", new Till()); }
"""


def case(host):
    java = Java(host, APP)
    java.start()
    socks, before = [connect() for _ in range(10)], (3 if KIND == "attributes" else 12) - CONTROL
    for sock in socks:
        for i in range(before):
            need(ask(sock, f"{i * 7919:012} 0"), f"approved {i + 1}")
    if KIND == "exception":
        got, wanted = ask_all(socks, "last bad"), f"declined {before}"
    else:
        got, wanted = ask_all(socks, "last 100", 30), f"approved {before + 1}"
    return set(got) == {wanted}, f"sale {before + 1} of ten terminals: {tally(got)}; {java.said()}"


run(case)
