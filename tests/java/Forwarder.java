import static java.nio.charset.StandardCharsets.UTF_8;

import holdfast.Options;
import holdfast.Step;
import holdfast.Steps;

/**
 * The variant of {@link Tills} with no Netty. It sends each "c" to the upstream, and drops all
 * else.
 */
final class Forwarder {
  private Forwarder() {}

  static void run(Options options) throws InterruptedException {
    Steps steps = Steps.open(options);
    System.out.println("started");
    while (true) {
      try (Step step = steps.next()) {
        if (new String(step.body(), UTF_8).equals("c")) step.send(steps.upstream(0), step.bytes());
        step.commit();
      }
    }
  }
}
