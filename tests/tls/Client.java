import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.util.Scanner;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManagerFactory;

/** Joins its standard streams to a server: Client HOST PORT VERSION AUTHORITY IDENTITY.p12. */
final class Client {
  private static final char[] PASSWORD = "test".toCharArray();

  private Client() {}

  public static void main(String[] args) throws Exception {
    KeyStore authorities = KeyStore.getInstance("PKCS12");
    authorities.load(null);
    authorities.setCertificateEntry("authority",
        CertificateFactory.getInstance("X.509").generateCertificate(new FileInputStream(args[3])));
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(authorities);
    KeyManagerFactory keys = KeyManagerFactory.getInstance("SunX509");
    keys.init(KeyStore.getInstance(new File(args[4]), PASSWORD), PASSWORD);
    SSLContext context = SSLContext.getInstance("TLSv" + args[2]);
    context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);

    SSLSocket socket =
        (SSLSocket) context.getSocketFactory().createSocket(args[0], Integer.parseInt(args[1]));
    socket.startHandshake();
    Thread writer = new Thread(() -> copyLines(socket));
    writer.setDaemon(true);
    writer.start();
    socket.getInputStream().transferTo(System.out);
  }

  private static void copyLines(SSLSocket socket) {
    try (Scanner lines = new Scanner(System.in)) {
      while (lines.hasNextLine()) {
        String line = lines.nextLine();
        if (line.equals("update")) {
          socket.startHandshake();  // In TLS 1.3, this sends a KeyUpdate.
          System.out.println("updated");
        } else if (line.equals("hang up")) {
          socket.close();  // In TLS 1.3, this sends user_canceled ahead of close_notify.
        } else {
          socket.getOutputStream().write((line + "\n").getBytes());
        }
      }
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }
}
