import holdfast.Framing;
import holdfast.Options;
import holdfast.Step;
import holdfast.Steps;
import java.nio.file.Path;

/** An echo server whose framing function may find the heap full. Usage: ADDRESS STORE full|free. */
public final class FullHeap {
  private static volatile long[] wanted;

  private FullHeap() {}

  public static void main(String[] arguments) throws InterruptedException {
    Framing threeBytes = Framing.function(input -> {
      if (arguments[2].equals("full")) wanted = new long[1 << 28];
      return 3;
    });
    Options options = new Options().listen(arguments[0]).directory(Path.of(arguments[1]));
    try (Steps steps = Steps.open(options.framing(threeBytes))) {
      System.out.println("started");
      while (true) {
        try (Step step = steps.next()) {
          if (step.kind() == Step.Kind.MESSAGE) step.send(step.connection(), step.bytes());
          step.commit();
        }
      }
    }
  }
}
