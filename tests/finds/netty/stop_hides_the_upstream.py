"""A Java program on steps is stopped by SIGTERM under load, 24 times. Its shutdown hook closes Steps, as in the manual.

Its upstream stays connected throughout, so no payment may be declined for want of one.
With CONTROL=1 the hook calls stop(), waits for the threads, and only then closes. KIND=python is the same with free().
"""
import sys
sys.dont_write_bytecode = True
from nrig import CONTROL, Java, KIND, Upstream, connect, need, run, say, tally, threading, until

APP = """
  public static void main(String[] arguments) {
    Steps steps = Steps.open(new Options().listen("198.18.0.1:7000").directory(Path.of(arguments[0])).upstream("198.18.0.2:9000").framing(Framing.lines()));
    List<Thread> pool = new ArrayList<>();
    for (int i = 0; i < 16; i++) pool.add(new Thread(() -> work(steps)));
    Runtime.getRuntime().addShutdownHook(new Thread(() -> {
      if (List.of(arguments).contains("control")) {
        steps.stop();
        try { for (Thread each : pool) each.join(); } catch (InterruptedException ignored) { }
      }
      steps.close();
    }));
    pool.forEach(Thread::start);
    System.out.println("started");
  }
  static void work(Steps steps) {
    while (true) {
      try (Step step = steps.next()) {
        if (step == null) return;
        if (step.kind() == Step.Kind.MESSAGE) {
          Thread.sleep(1);  // Stands for the check of a PIN.
          boolean isSent = step.send(steps.upstream(0), step.bytes());
          step.send(step.connection(), (isSent ? "forwarded\\n" : "no issuer\\n").getBytes(UTF_8));
        }
        step.commit();
      } catch (InterruptedException | HoldfastException end) { return; }
    }
  }
"""
PYTHON = r'''
import signal, sys, threading, time
from holdfast import *
steps = Steps(ServerOptions(listen=sys.argv[1], directory=sys.argv[2], upstreams=["198.18.0.2:9000"], framing=Framing.delimiter(b"\n")))
def work():
    for step in steps:
        if step.kind == StepKind.MESSAGE:
            time.sleep(0.001)
            step.send(step.connection, b"forwarded\n" if step.send(steps.upstream(), step.data) else b"no issuer\n")
        step.commit()
signal.signal(signal.SIGTERM, lambda *_: sys.exit())
pool = [threading.Thread(target=work, daemon=True) for _ in range(16)]
[each.start() for each in pool]
try:
    time.sleep(1000)
finally:
    if sys.argv[3:]:
        steps.stop(), [each.join() for each in pool]
'''


def case(host):
    issuer, java, answers, over = Upstream(), Java(host, APP, upstream=True), [], threading.Event()
    start = (lambda: host.start_python(PYTHON, *["control"] * CONTROL)) if KIND == "python" else java.start
    start()
    issuer.ready()

    def terminal():
        sock = connect()
        replies = sock.makefile()
        while not over.is_set():
            say(sock, "\n".join(["pay"] * 20))
            answers.extend([replies.readline().strip() for _ in range(20)])
    threads = [threading.Thread(target=terminal, daemon=True) for _ in range(40)]
    [each.start() for each in threads]
    for _ in range(24):
        seen = len(answers)
        until(lambda: len(answers) > seen + 2000, "the load")
        java.stop()
        start()
    over.set()
    [each.join(20) for each in threads]
    need(len(issuer.socks), 1)
    return set(answers) == {"forwarded"}, f"through 24 stops with one link to the issuer: {tally(answers)}"


run(case)
