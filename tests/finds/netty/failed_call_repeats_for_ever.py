"""A sale reads a row that other terminals change 20 times a second, and then its call of an HSM times out after 200 ms.

exceptionCaught declines such a sale. It must be declined within 20 s. With CONTROL=1 the other terminal is quiet.
"""
import os
import sys
sys.dont_write_bytecode = True
from nrig import CONTROL, Java, ask, connect, need, run, threading, time

APP = """
  static class Till extends SimpleChannelInboundHandler<String> {
    @Override protected void channelRead0(ChannelHandlerContext context, String line) throws IOException {
      long total = row("merchant");
      if (line.equals("card")) { System.out.println("calling"); call(200); throw new IOException("the HSM does not answer"); }
      row("merchant", total + 100);
      context.writeAndFlush("ok\\n");
    }
    @Override public void exceptionCaught(ChannelHandlerContext context, Throwable cause) { context.writeAndFlush("declined\\n"); }
  }
  static void build(ChannelPipeline pipeline) { lines(pipeline).addLast(blocking, "till", new Till()); }
"""


def case(host):
    java = Java(host, APP)
    java.start()
    cash, card = connect(), connect()
    need(ask(cash, "cash"), "ok")

    def sell():
        while ask(cash, "cash") == "ok":
            time.sleep(0.05)
    CONTROL or threading.Thread(target=sell, daemon=True).start()
    got = ask(card, "card", float(os.environ.get("WAIT", 20)))
    return got == "declined", f"the sale got {got}, and the HSM was called {host.log('app').count('calling')} times"


run(case)
