"""TC6. Release 0.6.0 has stored an object whose total is in its superclass, and the class becomes a record.

A release that would lose a member stops with the sessions held (java.md), so no terminal may be told
another total. KIND=renamed has the total in the class itself, under another name than the record's.
With CONTROL=1 the name is the same. It needs `ctest --test-dir build -R java.build_0_6_0`.
"""
import os
from nrig import CONTROL, KIND, Java, ask_all, connect, need, run, tally

TILL = """
  %s
  static final class Till extends SimpleChannelInboundHandler<String> {
    @Kept Shift shift = new Shift(0);
    @Override protected void channelRead0(ChannelHandlerContext context, String line) {
      shift = new Shift(shift.total() + Long.parseLong(line));
      context.writeAndFlush("total " + shift.total() + "\\n");
    }
  }
  static void build(ChannelPipeline pipeline) { lines(pipeline).addLast("till", new Till()); }
"""
PLAIN = "static class Shift implements Serializable { static final long serialVersionUID = 1; long F; Shift(long given) { F = given; } long total() { return F; } }"
INHERITED = """static class Period implements Serializable { static final long serialVersionUID = 1; long total; long total() { return total; } }
  static class Shift extends Period { static final long serialVersionUID = 1; Shift(long given) { total = given; } }"""
OLD = PLAIN.replace("F", "total") if CONTROL else PLAIN.replace("F", "sum") if KIND == "renamed" else INHERITED


def case(host):
    java = Java(host, TILL % OLD, next=TILL % "record Shift(long total) implements Serializable {}")
    ours, host.bin = host.bin, os.path.realpath(f"{host.bin}/../release-0.6.0/build/bin")
    jar, java.jars[0] = java.jars[0], f"{host.bin}/../share/java/holdfast.jar"
    java.start()
    socks = [connect() for _ in range(5)]
    need(set(ask_all(socks, "300")), {"total 300"})
    java.stop()
    host.bin, java.jars[0] = ours, jar
    java.start(release="next")
    got = ask_all(socks, "1", 5)
    return set(got) <= {"total 301", "<nothing>"}, f"five terminals were told total 300 and added 1: {tally(got)}; {java.said()}"


run(case)
