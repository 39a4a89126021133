import holdfast.Framing;
import holdfast.Options;
import holdfast.Steps;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** Reads its own mapped file after that is cut short. Usage: ADDRESS FOLDER. */
public final class BusError {
  private BusError() {}

  public static void main(String[] arguments) throws IOException {
    Path folder = Path.of(arguments[1]);
    Options options = new Options().listen(arguments[0]).framing(Framing.lines());
    Steps steps = Steps.open(options.directory(folder.resolve("store")));
    try (var file = new RandomAccessFile(folder.resolve("mapped").toFile(), "rw")) {
      ByteBuffer mapped = file.getChannel().map(FileChannel.MapMode.READ_WRITE, 0, 4096);
      file.setLength(0);
      while (mapped.get(0) != 1) Thread.yield();  // The JVM reports the fault a little later.
    } catch (InternalError fault) {
      System.out.println("the JVM has reported the fault");
    }
    steps.close();
  }
}
