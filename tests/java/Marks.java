import holdfast.Framing;
import holdfast.Options;
import holdfast.Step;
import holdfast.Steps;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;

/** Keeps the step of "hold" until "release", and prints the marks. Usage: ADDRESS FOLDER. */
public final class Marks {
  private Marks() {}

  public static void main(String[] arguments) throws InterruptedException {
    Options options = new Options().listen(arguments[0]).framing(Framing.lines());
    Steps steps = Steps.open(
        options.directory(Path.of(arguments[1], "store")).orderLimit(Duration.ofMillis(200)));
    System.out.println("ready");
    Step held = null;
    for (Step step = steps.next(); step != null; step = steps.next()) {
      String text = new String(step.body(), StandardCharsets.UTF_8);
      System.out.println(text + " " + step.mayOvertake() + " " + step.overtaken());
      if (text.equals("hold")) {
        held = step;
        try (Step other = steps.begin()) {
          other.put("row", "time-out".getBytes(StandardCharsets.UTF_8), Duration.ZERO);
          other.commit();
        }
        continue;
      }
      if (text.equals("release")) held.commit();
      step.commit();
    }
  }
}
