"""TC2, TC3. Release 0.6.0 has stored a mutable object, and the next release follows java.md.

KIND=empty: a key of bytes becomes text by Declare.migration(), and one terminal's is still empty.
KIND=attribute: the same, in a kept attribute. KIND=record: a class with a Date becomes a record
with an Instant, and KIND=number one with an AtomicLong a record with a long. With CONTROL=1 no key
is empty, and the class has a list. It needs `ctest --test-dir build -R java.build_0_6_0`.
"""
import os
import time
from nrig import CONTROL, KIND, Java, ask, ask_all, connect, need, run, tally

TILL = """
  %s
  static final class Till extends SimpleChannelInboundHandler<String> {
    %s
    @Override protected void channelRead0(ChannelHandlerContext context, String line) {
      %s
    }
  }
  static void build(ChannelPipeline pipeline) { lines(pipeline).addLast("till", new Till()); }
"""
REPLY = 'context.writeAndFlush("has " + %s + "\\n");'
FUNCTION = 'static { Declare.migration("%s", old -> HexFormat.of().formatHex((byte[]) old)); }'
SET_KEY = 'line.equals("first") ? new byte[%d] : new byte[] {1}' % CONTROL
KEYS = {
    "empty": (
        TILL % ("", "@Kept byte[] key;", f"key = {SET_KEY};" + REPLY % "1"),
        TILL % (FUNCTION % "till.key", "@Kept String key;", REPLY % "(key.length() + 1) % 2"),
    ),
    "attribute": (
        TILL % ('static final AttributeKey<byte[]> KEY = Declare.keptAttribute("key");', "", f"context.channel().attr(KEY).set({SET_KEY});" + REPLY % "1"),
        TILL % ('static final AttributeKey<String> KEY = Declare.keptAttribute("key");' + FUNCTION % "key", "", REPLY % "(context.channel().attr(KEY).get().length() + 1) % 2"),
    ),
}
OLD, NEW = ("List<String> part = new ArrayList<>()", "List<String>") if CONTROL else ("Date part = new Date()", "Instant") if KIND == "record" else ("java.util.concurrent.atomic.AtomicLong part = new java.util.concurrent.atomic.AtomicLong(5)", "long")
CLASSES = (
    TILL % (f"static final class Shift implements Serializable {{ static final long serialVersionUID = 1; {OLD}; }}", "@Kept Shift shift;", 'if (line.equals("first")) shift = new Shift();' + REPLY % "1"),
    TILL % (f"record Shift({NEW} part) implements Serializable {{ static final long serialVersionUID = 1; }}", "@Kept Shift shift;", REPLY % "1"),
)


def case(host):
    old, new = KEYS.get(KIND or "empty", CLASSES)
    java = Java(host, old, next=new)
    ours, host.bin = host.bin, os.path.realpath(f"{host.bin}/../release-0.6.0/build/bin")
    jar, java.jars[0] = java.jars[0], f"{host.bin}/../share/java/holdfast.jar"
    java.start()
    socks = [connect() for _ in range(5)]
    need([ask(socks[0], "first"), *ask_all(socks[1:], "other")], ["has 1"] * 5)
    java.stop()
    host.bin, java.jars[0] = ours, jar
    java.start(release="next")
    time.sleep(2)
    got = ask_all(socks, "again", int(os.environ.get("PATIENCE", 5)))
    return set(got) == {"has 1"}, f"after the upgrade: {tally(got)}; {java.said(r'(Refusal|ClassCastException): .*')}"


run(case)
