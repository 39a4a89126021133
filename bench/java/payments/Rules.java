package payments;

import static java.nio.charset.StandardCharsets.US_ASCII;

import holdfast.Framing;
import holdfast.Options;
import holdfast.Step;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;

/** The switch of bench/payments/switch.cpp, with the same messages and the same arguments. */
abstract class Rules {
  static final int LONGEST = 256;

  private final Duration timeout;

  Rules(String[] arguments) { timeout = Duration.ofMillis(Long.parseLong(arguments[3])); }

  static Options options(String[] arguments) {
    Path directory = Path.of(arguments[1]);
    int part = Integer.parseInt(arguments[4]);
    return new Options()
        .directory(directory.resolve("store-" + part))
        .gateway(directory.resolve("gateway"), part, Integer.parseInt(arguments[5]))
        .upstream(arguments[2])
        .framing(Framing.lines().limit(LONGEST))
        .ifTaken(arguments.length > 6 ? Options.IfTaken.STAND_BY : Options.IfTaken.REFUSE);
  }

  /** That of an answer's rows. A terminal's message reads none. */
  static String keyOf(Step step) {
    if (step.upstream() < 0) return null;
    String line = new String(step.body(), US_ASCII);
    return "{" + firstWord(line.substring(line.indexOf(' ') + 1)) + "}";
  }

  abstract boolean toIssuer(Step step, String line);

  abstract boolean toTerminal(Step step, long connection, String line);

  void onMessage(Step step, String line) {
    int space = line.indexOf(' ');
    String rest = line.substring(space + 1);
    String id = firstWord(rest);
    if (step.upstream() < 0) {
      pay(step, id, rest);
    } else if (line.startsWith("reversed ")) {
      step.take("undo {" + id + "}");
    } else {
      byte[] row = step.take("open {" + id + "}");
      if (row != null && !toTerminal(step, terminalOf(row), "approved " + rest)) reverse(step, id);
    }
  }

  void onOther(Step step) {
    if (step.kind() == Step.Kind.DUE) {
      String key = new String(step.key(), US_ASCII);
      String id = key.substring(key.indexOf('{') + 1, key.length() - 1);
      if (key.startsWith("open")) toTerminal(step, terminalOf(step.bytes()), "declined " + id);
      reverse(step, id);
    } else if (step.kind() == Step.Kind.UNDELIVERED) {
      String[] words = new String(step.bytes(), US_ASCII).strip().split(" ");
      if (words[0].equals("approved")) reverse(step, words[1]);
    }
  }

  private void pay(Step step, String id, String rest) {
    if (toIssuer(step, "debit " + rest)) {
      byte[] row = ByteBuffer.allocate(Long.BYTES).putLong(step.connection()).array();
      step.put("open {" + id + "}", row, timeout);
    } else {
      toTerminal(step, step.connection(), "declined " + id);
    }
  }

  private void reverse(Step step, String id) {
    toIssuer(step, "reverse " + id);
    step.put("undo {" + id + "}", new byte[0], timeout);
  }

  private static long terminalOf(byte[] row) { return ByteBuffer.wrap(row).getLong(); }

  private static String firstWord(String text) {
    int space = text.indexOf(' ');
    return space < 0 ? text : text.substring(0, space);
  }
}
