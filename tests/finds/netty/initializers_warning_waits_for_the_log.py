"""Netty's warning for an initializer that throws stops the event loop while nobody reads the log.

With CONTROL=1 the log is read.
"""
import sys
sys.dont_write_bytecode = True
from nrig import Java, ask, connect, line, need, run

APP = """
  static int built;
  static Options options(Options options) {
    if (!flags.contains("control")) System.setErr(new PrintStream(new OutputStream() { @Override public void write(int each) { call(600_000); } }));
    return options;
  }
  static void build(ChannelPipeline pipeline) {
    if (++built == 2) throw new IllegalStateException("an unknown terminal");
    lines(pipeline).addLast(new SimpleChannelInboundHandler<String>() {
      @Override protected void channelRead0(ChannelHandlerContext context, String line) { context.writeAndFlush("ok\\n"); }
    });
  }
"""


def case(host):
    Java(host, APP).start()
    sound = connect()
    need(ask(sound, "echo"), "ok")
    line(connect(), 2)
    got = ask(sound, "echo", 10)
    return got == "ok", f"the sound terminal got {got}"


run(case)
