"""What the Java cases share: compiles one source file, and runs it as the gateway."""
import os
import re  # noqa: F401
import select  # noqa: F401
import signal
import socket
import subprocess
import sys
import threading
import time  # noqa: F401

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import Host, Unstaged, until

CONTROL = os.environ.get("CONTROL") == "1"
UPSTREAM = ("198.18.0.2", 9000)
NETTY = [
    f"/usr/share/java/netty-{part}.jar"
    for part in ("common", "buffer", "transport", "resolver", "codec", "handler")
]
IMPORTS = """
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.*;
import holdfast.*; import holdfast.netty.*;
import io.netty.bootstrap.*; import io.netty.buffer.*; import io.netty.channel.*; import io.netty.channel.group.*;
import io.netty.handler.codec.*; import io.netty.handler.codec.string.*; import io.netty.handler.timeout.*;
import io.netty.util.concurrent.*;
import java.nio.file.Path; import java.time.Duration; import java.util.*; import java.util.concurrent.ConcurrentHashMap;
"""
# The manual's main(), with the options and the pipeline left to the case.
MAIN = """
  static final HoldfastServerChannel server = new HoldfastServerChannel();
  static HoldfastEventLoop loop;
  static List<String> flags;
  public static void main(String[] arguments) throws Exception {
    flags = List.of(arguments);
    Options options = new Options().directory(Path.of(arguments[0])).framing(Framing.lines());
    if (flags.contains("upstream")) options = options.upstream("198.18.0.2:9000").upstreamRetry(Duration.ofMillis(100), Duration.ofMillis(100));
    if (flags.contains("standby")) options = options.ifTaken(Options.IfTaken.STAND_BY);
    loop = new HoldfastEventLoop(options);
    new ServerBootstrap().group(loop).channelFactory(() -> server)
        .handler(new SimpleUserEventChannelHandler<Step>() {
          @Override protected void eventReceived(ChannelHandlerContext context, Step step) {
            if (step.kind() == Step.Kind.CLOSED) System.out.println("CLOSED " + step.reason() + ", unacknowledged " + step.unacknowledged().size());
          }
        })
        .childHandler(new ChannelInitializer<>() {
          @Override protected void initChannel(Channel channel) { build(channel.pipeline()); }
        }).bind("198.18.0.1", 7000).sync();
    Runtime.getRuntime().addShutdownHook(new Thread(() -> server.close().awaitUninterruptibly()));
    System.out.println("started");
    server.closeFuture().sync();
    System.out.println("server closed");
    loop.shutdownGracefully();
  }
"""


class Java:
    def __init__(self, host: Host, members: str, upstream: bool = False, main: str = MAIN) -> None:
        self.host, self.starts = host, {}
        self.path = ":".join(
            [f"{host.bin}/../share/java/holdfast.jar", *NETTY, f"{host.tmp}/classes"]
        )
        with open(f"{host.tmp}/App.java", "w") as f:
            f.write(f"{IMPORTS}\npublic class App {{\n{main}\n{members}\n}}\n")
        if subprocess.run(
            [
                "javac",
                "-J-XX:-UsePerfData",
                "-cp",
                self.path,
                "-d",
                f"{host.tmp}/classes",
                f"{host.tmp}/App.java",
            ]
        ).returncode:
            raise Unstaged("javac failed")
        self.flags = ["upstream"] * upstream
        host.configure(service='upstreams = ["%s:%d"]' % UPSTREAM if upstream else "")
        host.start_daemon()

    def start(self, *flags: str, name: str = "app", jvm: tuple = ()) -> None:
        self.host.start(
            name,
            "java",
            "-XX:TieredStopAtLevel=1",
            "-XX:+UseSerialGC",
            "-Xmx256m",
            "-XX:-UsePerfData",
            *jvm,
            f"-XX:ErrorFile={self.host.tmp}/jvm-%p.txt",
            f"-Djava.library.path={self.host.bin}/../lib",
            "-cp",
            self.path,
            "App",
            self.host.store,
            *self.flags,
            *flags,
        )
        self.starts[name] = self.starts.get(name, 0) + 1
        until(lambda: self.host.log(name).count("started\n") >= self.starts[name], "the JVM", 60)

    def stop(self, name: str = "app") -> None:
        """SIGTERM, as for an upgrade."""
        self.host.signal(name, signal.SIGTERM)
        self.host.procs.pop(name).wait(30)


def line(sock: socket.socket, seconds: float = 20) -> str:
    """One line, or <reset>, <closed> or <nothing>."""
    got = b""
    sock.settimeout(seconds)
    try:
        while not got.endswith(b"\n"):
            if not (byte := sock.recv(1)):
                return "<closed>"
            got += byte
    except TimeoutError:
        return "<nothing>"
    except OSError:
        return "<reset>"
    return got.decode().strip()


def ask(sock: socket.socket, text: str) -> str:
    sock.sendall(text.encode() + b"\n")
    return line(sock)


class Upstream:
    """Accepts for ever, and keeps the lines of each connection."""

    def __init__(self) -> None:
        self.listener, self.socks, self.data = socket.create_server(UPSTREAM), [], []
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self) -> None:
        while True:
            sock = self.listener.accept()[0]
            self.data.append(data := bytearray())
            self.socks.append(sock)
            threading.Thread(target=self.read, args=(sock, data), daemon=True).start()

    def read(self, sock: socket.socket, data: bytearray) -> None:
        try:
            while chunk := sock.recv(1 << 16):
                data += chunk
        except OSError:
            pass

    def lines(self) -> list[str]:
        return [each for data in self.data for each in data.decode().splitlines()]
