"""One slow sync now and then keeps Netty's idle handlers from ever noticing a silent peer.

Five terminals are silent, with a read time-out of 6 s. Another sends two lines a second, and every
twentieth sync takes 0.6 s. With KIND=pause the process is instead stopped for 0.6 s in every 4 s.
With CONTROL=1 there is neither.
"""
import os
import sys
import time
sys.dont_write_bytecode = True
import signal
import subprocess
import threading
from nrig import CONTROL, KIND, Java, ask, ask_all, connect, need, rig, run, tally

APP = """
  static class Till extends SimpleChannelInboundHandler<String> {
    @Override protected void channelRead0(ChannelHandlerContext context, String line) { context.writeAndFlush("done\\n"); }
    @Override public void exceptionCaught(ChannelHandlerContext context, Throwable cause) { System.out.println(cause); context.close(); }
  }
  static void build(ChannelPipeline pipeline) { lines(pipeline.addLast(new ReadTimeoutHandler(6))).addLast("till", new Till()); }
"""


def case(host):
    java = Java(host, APP)
    java.start()
    slow = [] if CONTROL or KIND == "pause" else ["-e", "inject=fdatasync:delay_exit=600000:when=%s" % os.environ.get("WHEN", "20+20")]
    subprocess.Popen(["strace", "-qq", "-f", "-ttt", "-o", f"{host.tmp}/syncs", "-e", "trace=fdatasync", *slow, "-p", str(host.procs["app"].pid)])
    time.sleep(1)
    busy, socks = connect(), [connect() for _ in range(5)]
    need(set(ask_all(socks, "sign on")), {"done"})

    def work():
        while ask(busy, "pay") == "done":
            time.sleep(0.5)
    threading.Thread(target=work, daemon=True).start()

    def pause():
        while True:
            time.sleep(3.4), host.signal("app", signal.SIGSTOP), time.sleep(0.6), host.signal("app", signal.SIGCONT)
    if KIND == "pause" and not CONTROL:
        threading.Thread(target=pause, daemon=True).start()
    began = time.monotonic()
    _, fates = rig.listen_to(socks, 36)
    delayed = open(f"{host.tmp}/syncs").read().count("DELAYED")
    return "open" not in fates, f"five silent terminals after {time.monotonic() - began:.0f} s: {tally(fates)}; {delayed} syncs of 0.6 s"


run(case)
