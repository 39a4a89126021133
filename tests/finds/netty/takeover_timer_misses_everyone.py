"""At a standby's takeover, a timer from loop.begin() commits a step before any pipeline has been
built, so its broadcast reaches nobody.

The timer numbers each notice in a row and writes it to a ChannelGroup that channelActive fills.
It does nothing while the process stands by. There are three takeovers. With CONTROL=1 each
successor is started after the kill.
"""
import time
from nrig import CONTROL, Java, Unstaged, connect, rig, run

APP = """
  static final ChannelGroup all = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE);
  static void bound() {
    loop.begin(() -> loop.scheduleAtFixedRate(() -> {
      try { CurrentStep.get(); } catch (HoldfastException standingBy) { return; }
      long number = row("notice") + 1;
      row("notice", number);
      all.writeAndFlush(number + "\\n");
    }, 100, 100, MILLISECONDS));
  }
  static void build(ChannelPipeline pipeline) {
    lines(pipeline).addLast(new ChannelInboundHandlerAdapter() {
      @Override public void channelActive(ChannelHandlerContext context) { all.add(context.channel()); }
    });
  }
"""


def case(host):
    java = Java(host, APP)
    java.start(name="0")
    socks = [connect() for _ in range(5)]
    time.sleep(1)
    for turn in range(3):
        if not CONTROL:
            java.start("standby", name=str(turn + 1))
            java.wait("standing by", name=str(turn + 1))
            time.sleep(0.5)
        host.kill(str(turn))
        if CONTROL:
            java.start(name=str(turn + 1))
        time.sleep(1.5)
    numbers = [list(map(int, each.split())) for each in rig.listen_to(socks, 1)[0]]
    if min(map(len, numbers)) < 20:
        raise Unstaged("too few notices")
    missed = [sorted(set(range(each[0], each[-1])) - set(each)) for each in numbers]
    return not any(missed), f"committed notices that each of five terminals never got: {missed}"


run(case)
