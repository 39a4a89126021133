package iso8583;

import iso8583.Message.Field;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A card issuer on plain sockets, which knows nothing of Holdfast and takes a repeated payment for
 * a new one. Usage: Issuer HOST PORT LEDGER.
 *
 * <p>The ledger gets a line for each payment and each reversal, before its answer is sent. The last
 * three digits of an amount choose what happens: 051 is declined, 068 is charged and never
 * answered, 069 is charged and answered only after its reversal, and the rest are approved.
 * Requests that arrive together are answered in reverse order.
 *
 * <p>A reversal can overtake its payment if they take different links. So it is kept, and the
 * payment is then declined.
 */
public final class Issuer {
  /** Shared by all links. A real issuer has them in its database, and forgets the old ones. */
  private static final Set<String> REVERSED = ConcurrentHashMap.newKeySet();

  private final Socket link;
  private final Path ledger;
  private final StringBuilder entries = new StringBuilder();
  private final Deque<Message> answers = new ArrayDeque<>();
  private final Map<String, Message> late = new HashMap<>();

  private Issuer(Socket link, Path ledger) {
    this.link = link;
    this.ledger = ledger;
  }

  public static void main(String[] arguments) throws IOException {
    InetAddress host = InetAddress.getByName(arguments[0]);
    Path ledger = Path.of(arguments[2]);
    try (ServerSocket listener = new ServerSocket(Integer.parseInt(arguments[1]), 0, host)) {
      System.out.println("listening");
      while (true) new Thread(new Issuer(listener.accept(), ledger)::serve).start();
    }
  }

  private void serve() {
    System.out.println("opened");
    try (link) {
      link.setTcpNoDelay(true);
      var input = new DataInputStream(new BufferedInputStream(link.getInputStream()));
      var output = new BufferedOutputStream(link.getOutputStream());
      while (true) {
        decide(Message.decode(ByteBuffer.wrap(input.readNBytes(input.readUnsignedShort()))));
        if (input.available() == 0 || answers.size() >= 100) settle(output);
      }
    } catch (IOException | IllegalArgumentException error) {
      System.out.println("closed: " + error);
    }
  }

  private void decide(Message request) {
    String reference = request.get(Field.REFERENCE);
    String amount = request.get(Field.AMOUNT);
    String payment = request.describe() + " " + reference;
    if (request.type().equals(Message.REVERSAL)) {
      REVERSED.add(payment);
      note("reversed", request);
      answers.push(request.as(Message.REVERSED));
      if (late.containsKey(reference)) answers.push(late.remove(reference));
    } else if (REVERSED.contains(payment)) {
      note("declined", request);
      answers.push(request.answer(Message.INVALID));
    } else if (amount.endsWith("051")) {
      note("declined", request);
      answers.push(request.answer(Message.NO_FUNDS));
    } else {
      note("charged", request);
      if (amount.endsWith("069")) {
        late.put(reference, request.answer(Message.APPROVED));
      } else if (!amount.endsWith("068")) {
        answers.push(request.answer(Message.APPROVED));
      }
    }
  }

  private void note(String what, Message request) {
    entries.append(request.describe()).append(' ').append(what).append('\n');
  }

  private void settle(OutputStream output) throws IOException {
    synchronized (ledger) {
      Files.writeString(ledger, entries, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    }
    entries.setLength(0);
    while (!answers.isEmpty()) output.write(answers.pop().frame());
    output.flush();
  }
}
