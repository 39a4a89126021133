"""Netty under kills, stops and table losses: kept totals, a numbering encoder and captured batches."""
import sys
import time
import random
import threading
import collections
import os

sys.dont_write_bytecode = True
sys.path.insert(0, "tests/finds/netty")
from nrig import Java, Upstream, ask, connect, run

APP = """
  static class Batch implements Serializable { static final long serialVersionUID = 1; long sum; }
  static class Numbers extends MessageToMessageEncoder<String> { @Kept long n;
    protected void encode(ChannelHandlerContext c, String m, List<Object> out) { out.add(++n + " " + m); } }
  static class Till extends SimpleChannelInboundHandler<String> {
    @Kept final Map<String, Batch> named = new HashMap<>(); @Kept String name;
    @Override public void channelActive(ChannelHandlerContext c) {
      Batch b = new Batch(); named.put("EUR", b); var all = List.of(b);
      c.channel().closeFuture().addListener(d -> server.upstream(0).writeAndFlush("settle " + name + " " + all.get(0).sum + "\\n"));
    }
    @Override protected void channelRead0(ChannelHandlerContext c, String l) {
      String[] w = l.split(" "); name = w[0]; long a = Long.parseLong(w[1]);
      server.upstream(0).writeAndFlush("pay " + l + "\\n");
      c.writeAndFlush("total " + (named.get("EUR").sum += a) + "\\n");
    }
  }
  static void build(ChannelPipeline p) { lines(p).addLast("numbers", new Numbers()); if (CurrentStep.get().upstream() < 0) p.addLast("till", new Till()); }
"""


def case(host):
    issuer, java = Upstream(), Java(host, APP, upstream=True)
    jvm = ("-Dholdfast.rehearse=true",) * bool(os.environ.get("REHEARSE"))
    java.start(jvm=jvm)
    issuer.ready()
    stop, want, errors = threading.Event(), [], []

    def terminal(i):
        k = 0
        while not stop.is_set():
            s, name, total = connect(), f"t{i}-{(k := k + 1)}", 0
            for n in range(1, random.randint(2, 60)):
                a = random.randint(1, 999)
                total += a
                if (g := ask(s, f"{name} {a}", 60)) != f"{n} total {total}":
                    return errors.append((name, n, total, g))
                want.append(f"pay {name} {a}")
                time.sleep(random.random() * 0.2)
            want.append(f"settle {name} {total}")
            s.close()

    ts = [threading.Thread(target=terminal, args=(i,), daemon=True) for i in range(20)]
    [t.start() for t in ts]
    end, done = time.monotonic() + 90, collections.Counter()
    while time.monotonic() < end:
        time.sleep(random.uniform(1, 4))
        done[f := random.choice(["kill", "kill", "term", "daemon"])] += 1
        if f == "kill":
            java.crash(jvm=jvm)
        if f == "term":
            java.stop()
            java.start(jvm=jvm)
        if f == "daemon":
            host.kill("daemon")
            host.start_daemon()
    stop.set()
    [t.join(40) for t in ts]
    time.sleep(5)
    got = [each.split(" ", 1) for each in issuer.lines]
    gaps = [int(n) for n, _ in got] != list(range(1, len(got) + 1))
    a, b = collections.Counter(want), collections.Counter(t for _, t in got)
    return (
        a == b and not errors and not gaps,
        f"{len(want)} lines, gaps {gaps}, missing {list(a - b)[:4]} extra {list(b - a)[:4]} errors {errors[:3]} {dict(done)} {host.reasons()}",
    )


run(case)
