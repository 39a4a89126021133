"""What these cases share: compiles one source file for each release of a gateway, and runs it
under the real daemon.
"""
import os
import re
import signal
import socket
import struct  # noqa: F401
import subprocess
import sys
import threading
import time
import traceback

sys.dont_write_bytecode = True
sys.excepthook = lambda *what: (
    traceback.print_exception(*what),
    print("not staged: an exception", flush=True),
    os._exit(2),
)
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
import rig
from rig import ADDRESS, Host, Unstaged, connect, sh, tally, unacknowledged, until  # noqa: F401

CONTROL = os.environ.get("CONTROL") == "1"
KIND = os.environ.get("KIND", "")
UPSTREAM = ("198.18.0.2", 9000)
NETTY = [
    f"/usr/share/java/netty-{part}.jar"
    for part in ("common", "buffer", "transport", "resolver", "codec", "codec-http", "handler")
]
IMPORTS = """
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.*;
import holdfast.*; import holdfast.netty.*;
import io.netty.bootstrap.*; import io.netty.buffer.*; import io.netty.channel.*; import io.netty.channel.group.*;
import io.netty.handler.codec.*; import io.netty.handler.codec.http.*; import io.netty.handler.codec.string.*;
import io.netty.handler.flow.*; import io.netty.handler.timeout.*; import io.netty.util.AttributeKey; import io.netty.util.concurrent.*;
import java.io.*; import java.nio.file.Path; import java.time.*; import java.util.*;
"""
# The manual's main(). A case gives build(), and may give options(), initializer() and bound().
MAIN = """
  static final HoldfastServerChannel server = new HoldfastServerChannel();
  static final StepExecutorGroup blocking = new StepExecutorGroup(32, new DefaultThreadFactory("blocking", true));
  static HoldfastEventLoop loop;
  static List<String> flags;
  public static void main(String[] arguments) throws Exception {
    flags = List.of(arguments);
    Options options = new Options().directory(Path.of(arguments[0])).framing(Framing.lines());
    if (flags.contains("upstream")) options = options.upstream("198.18.0.2:9000").upstreamRetry(Duration.ofMillis(100), Duration.ofMillis(100));
    if (flags.contains("standby")) options = options.ifTaken(Options.IfTaken.STAND_BY);
    if (flags.contains("takeover")) options = options.ifTaken(Options.IfTaken.TAKE_OVER);
    loop = new HoldfastEventLoop(options(options));
    new ServerBootstrap().group(loop).channelFactory(() -> server)
        .handler(new SimpleUserEventChannelHandler<Step>() {
          @Override protected void eventReceived(ChannelHandlerContext context, Step step) { dueOrClosed(step); }
        })
        .childHandler(initializer()).bind("198.18.0.1", 7000).sync();
    Runtime.getRuntime().addShutdownHook(new Thread(() -> server.close().awaitUninterruptibly()));
    bound();
    System.out.println("started");
    server.closeFuture().sync();
    System.out.println("server closed");
    loop.shutdownGracefully();
  }
  static ChannelPipeline lines(ChannelPipeline pipeline) {
    return pipeline.addLast(new LineBasedFrameDecoder(4096), new StringDecoder(), new StringEncoder());
  }
  /** Stands for a call of a database or an HSM. */
  static void call(long millis) { try { Thread.sleep(millis); } catch (InterruptedException e) { throw new IllegalStateException(e); } }
  static long row(String key) { byte[] value = CurrentStep.get().get(key); return value == null ? 0 : Long.parseLong(new String(value, UTF_8)); }
  static void row(String key, long value) { CurrentStep.get().put(key, Long.toString(value).getBytes(UTF_8), null); }
"""
DEFAULTS = {
    "Options options(": "static Options options(Options options) { return options; }",
    "void bound(": "static void bound() {}",
    "void dueOrClosed(": "static void dueOrClosed(Step step) {}",
    "ChannelHandler initializer(": """static ChannelHandler initializer() {
    return new ChannelInitializer<>() { @Override protected void initChannel(Channel channel) { build(channel.pipeline()); } }; }""",
}


class Java:
    def __init__(self, host: Host, members: str, upstream: bool = False, **releases: str) -> None:
        self.host, self.starts = host, {}
        self.jars = [f"{host.bin}/../share/java/holdfast.jar", *NETTY]
        for release, text in {"first": members, **releases}.items():
            os.makedirs(folder := f"{host.tmp}/{release}")
            rest = (
                ""
                if "void main(" in text
                else MAIN
                + "\n".join(default for mark, default in DEFAULTS.items() if mark not in text)
            )
            with open(f"{folder}/App.java", "w") as f:
                f.write(f"{IMPORTS}\npublic class App {{\n{rest}\n{text}\n}}\n")
            if subprocess.run(
                [
                    "javac",
                    "-J-XX:-UsePerfData",
                    "-J-XX:TieredStopAtLevel=1",
                    "-J-XX:+UseSerialGC",
                    "-cp",
                    ":".join(self.jars),
                    f"{folder}/App.java",
                ]
            ).returncode:
                raise Unstaged("javac failed")
        self.flags = ["upstream"] * upstream + ["control"] * CONTROL + [KIND] * bool(KIND)
        host.configure(service='upstreams = ["%s:%d"]' % UPSTREAM if upstream else "")
        host.start_daemon()

    def start(
        self, *flags: str, name: str = "app", release: str = "first", jvm: tuple = ()
    ) -> None:
        self.host.start(
            name,
            "java",
            "-XX:TieredStopAtLevel=1",
            "-XX:+UseSerialGC",
            "-Xmx512m",
            "-XX:-UsePerfData",
            *jvm,
            f"-XX:ErrorFile={self.host.tmp}/jvm-%p.txt",
            f"-Djava.library.path={self.host.bin}/../lib",
            "-cp",
            ":".join([*self.jars, f"{self.host.tmp}/{release}"]),
            "App",
            self.host.store,
            *self.flags,
            *flags,
        )
        self.starts[name] = self.starts.get(name, 0) + 1
        until(lambda: self.host.log(name).count("started\n") >= self.starts[name], "the JVM", 60)

    def crash(self, *flags: str, **how) -> None:
        self.host.kill("app")
        self.start(*flags, **how)

    def stop(self, name: str = "app") -> None:
        """SIGTERM, as for an upgrade."""
        if self.runs(name):
            self.host.signal(name, signal.SIGTERM)
        self.host.procs.pop(name).wait(30)

    def runs(self, name: str = "app") -> bool:
        return self.host.procs[name].poll() is None

    def wait(self, text: str, count: int = 1, name: str = "app") -> None:
        until(lambda: self.host.log(name).count(text) >= count, repr(text))

    def stops_itself(self, seconds: float = 8) -> bool:
        try:
            return self.host.procs["app"].wait(seconds) is not None
        except subprocess.TimeoutExpired:
            return False

    def said(self, pattern: str = r"Refusal: .*", name: str = "app") -> str:
        time.sleep(0.5)  # Warnings have a thread of their own.
        found = re.search(pattern, self.host.log(name))
        return found.group(0)[:170] if found else "nothing in the log"


def line(sock: socket.socket, seconds: float = 15) -> str:
    """One line, or <reset>, <closed> or <nothing>."""
    got = b""
    sock.settimeout(max(seconds, 0.01))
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


def say(sock: socket.socket, text: str) -> bool:
    try:
        sock.sendall(text.encode() + b"\n")
        return True
    except OSError:
        return False


def ask(sock: socket.socket, text: str, seconds: float = 15) -> str:
    return line(sock, seconds) if say(sock, text) else "<reset>"


def ask_all(socks: list[socket.socket], text: str, seconds: float = 15) -> list[str]:
    sent, deadline = [say(sock, text) for sock in socks], time.monotonic() + seconds
    return [
        line(sock, deadline - time.monotonic()) if ok else "<reset>"
        for sock, ok in zip(socks, sent)
    ]


def need(got, wanted) -> None:
    if got != wanted:
        raise Unstaged(f"got {got!r} for {wanted!r} before the trigger")


class Upstream:
    """Accepts for ever, and keeps the lines of each connection. `answer` may give a line's reply."""

    def __init__(self, answer=lambda text: None) -> None:
        self.listener, self.socks, self.lines, self.answer = (
            socket.create_server(UPSTREAM),
            [],
            [],
            answer,
        )
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self) -> None:
        while True:
            self.socks.append(sock := self.listener.accept()[0])
            threading.Thread(target=self.read, args=(sock,), daemon=True).start()

    def read(self, sock: socket.socket) -> None:
        try:
            for text in sock.makefile():
                self.lines.append(text := text.strip())
                if reply := self.answer(text):
                    say(sock, reply)
        except OSError:
            pass

    def ready(self) -> None:
        until(lambda: self.socks, "the upstream's connection")
        time.sleep(1)


def run(case) -> None:
    if not os.path.exists("build/share/java/holdfast.jar"):
        print("not staged: build the checkout with Java first")
        sys.exit(2)
    rig.run(case)
