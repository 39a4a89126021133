"""A handler with nothing but kept fields is refused at every connection, as if it had a capture.

Its constructor fills a kept map, and channelActive points a kept field at one member. There is no
timer, listener or lambda. CONTROL=1 points the field at that member in the constructor instead.
"""
import os
import socket
import sys
sys.dont_write_bytecode = True
from nrig import Java, ask_all, run

WAYS = os.environ.get("WAYS", "numbers computed literal list").split()
APP = """
  static final List<String> WAYS = List.of("%s".split(" "));
  static class Purse implements Serializable { static final long serialVersionUID = 1; long sum; }
  static class Till extends SimpleChannelInboundHandler<String> {
    @Kept final Map<Object, Purse> purses = new HashMap<>();
    @Kept final List<Purse> all = new ArrayList<>();
    @Kept Purse current;
    final String way;
    Till(String way) {
      this.way = way;
      for (int currency : new int[] {840, 978}) if (way.equals("list")) all.add(new Purse()); else purses.put(key(currency), new Purse());
      if (flags.contains("control")) current = home();
    }
    Object key(int currency) { return way.equals("numbers") ? currency : way.equals("computed") ? "c" + currency : currency == 840 ? "USD" : "EUR"; }
    Purse home() { return way.equals("list") ? all.get(1) : purses.get(key(978)); }
    @Override public void channelActive(ChannelHandlerContext context) { if (current == null) current = home(); }
    @Override protected void channelRead0(ChannelHandlerContext context, String line) {
      current.sum += Long.parseLong(line);
      context.writeAndFlush("total " + home().sum + "\\n");
    }
  }
  static void build(ChannelPipeline pipeline) {
    lines(pipeline).addLast("till", new Till(WAYS.get(((java.net.InetSocketAddress) pipeline.channel().remoteAddress()).getPort() - 20000)));
  }
""" % " ".join(WAYS)


def case(host):
    java = Java(host, APP)
    new = host.bin, java.jars[0]
    if old := os.environ.get("FROM"):  # A built checkout of 0.5.0, which then serves until the kill.
        host.bin, java.jars[0] = f"{old}/build/bin", f"{old}/build/share/java/holdfast.jar"
    java.start()
    host.bin, java.jars[0] = new
    socks = [socket.create_connection(("198.18.0.1", 7000), 30, ("198.18.0.2", 20000 + i)) for i in range(len(WAYS))]
    first = ask_all(socks, "100", 5)
    java.crash()
    got = dict(zip(WAYS, zip(first, ask_all(socks, "100", 8))))
    return set(got.values()) == {("total 100", "total 200")}, f"before and after a kill: {got}; {java.said()}"


run(case)
