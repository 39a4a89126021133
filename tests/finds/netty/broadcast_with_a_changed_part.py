"""One step writes a notice to 3,000 terminals that have numbering encoders, and then wipes its text.

Each must get the text, after at most two attempts. With KIND=cache nothing is wiped, and the first
encoder fills a cache in the notice, which needs no second attempt. CONTROL=1 does neither.
"""
import resource
import sys
sys.dont_write_bytecode = True
from nrig import CONTROL, KIND, Java, ask, ask_all, connect, line, need, run, tally

APP = """
  static class Notice { transient String text = "news", cache; }
  static final List<Channel> ALL = new ArrayList<>();
  static int attempts;
  static class Encoder extends MessageToMessageEncoder<Notice> {
    @Kept private int trace;
    @Override protected void encode(ChannelHandlerContext context, Notice notice, List<Object> out) {
      if (flags.contains("cache") && !flags.contains("control")) notice.cache = notice.text;
      out.add(++trace + " " + notice.text + "\\n");
    }
  }
  static void build(ChannelPipeline pipeline) {
    lines(pipeline).addLast(new Encoder(), new SimpleChannelInboundHandler<String>() {
      @Override protected void channelRead0(ChannelHandlerContext context, String line) {
        if (line.equals("join")) { ALL.add(context.channel()); context.writeAndFlush("ok\\n"); return; }
        Notice notice = new Notice();
        ALL.forEach(each -> each.writeAndFlush(notice));
        if (line.equals("wipe")) notice.text = "wiped";
        context.writeAndFlush("attempt " + ++attempts + "\\n");
      }
    });
  }
"""


def case(host):
    need(resource.getrlimit(resource.RLIMIT_NOFILE)[0] > 3100, True)
    Java(host, APP).start()
    socks, wipes = [connect() for _ in range(3000)], not CONTROL and not KIND
    need(set(ask_all(socks, "join", 60)), {"ok"})
    receipt = ask(connect(), "wipe" if wipes else "send", 30)
    got = [line(sock, 5) for sock in socks] if receipt.startswith("attempt") else []
    return receipt == f"attempt {1 + wipes}" and set(got) == {"1 news"}, f"{receipt}; {tally(got)}"


run(case)
