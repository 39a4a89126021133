"""TL4. An OpenSSL terminal pads its records (s_client -record_padding), and goes on sending
requests while it reads no replies.

It should be made to wait, or be reset, and the worker must keep to --max-memory 64MiB. With
CONTROL=1 it does not pad.
"""
import socket
import struct
import subprocess
import time
from kit import CONTROL, Site, resident_mib
from rig import Unstaged, connect, run, sh

CLIENT = r"""
#include <openssl/ssl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
int main(int count, char** arguments) {
  signal(SIGPIPE, SIG_IGN);
  SSL* tls = SSL_new(SSL_CTX_new(TLS_client_method()));
  SSL_set_fd(tls, 0);
  SSL_set_block_padding(tls, atoi(arguments[1]));
  if (SSL_connect(tls) != 1) return 1;
  unsigned char request[16] = {0, 0, 0, 16, [14] = 16};  /* It asks for 4 KiB. */
  int sent = 0;
  while (sent < 20000 && SSL_write(tls, request, sizeof request) > 0) sent++;
  printf("%d\n", sent);
}
"""


def case(host):
    site = Site(host)
    subprocess.run(
        f"gcc -x c - -o {site.dir}/client -lssl -lcrypto",
        shell=True,
        input=CLIENT,
        text=True,
        check=True,
    )
    host.start_gateway(1, "--max-memory", "64MiB", "--no-mirror", *site.flags())
    host.listening()
    before, socks, clients, peak = resident_mib(host), [connect() for _ in range(2)], [], 0
    for sock in socks:
        sock.settimeout(None)
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_SNDTIMEO, struct.pack("ll", 4, 0))
        clients.append(
            subprocess.Popen(
                ["timeout", "80", f"{site.dir}/client", "0" if CONTROL else "16384"],
                stdin=sock,
                stdout=subprocess.PIPE,
            )
        )
    while any(each.poll() is None for each in clients):
        peak = max(peak, resident_mib(host))
        time.sleep(0.3)
    time.sleep(1)
    peak, sent = max(peak, resident_mib(host)), [int(each.stdout.read() or 0) for each in clients]
    held = peak - before <= 4 * 64
    if held and min(sent) < 30:
        raise Unstaged(f"the terminals sent only {sent} requests")
    disk = int(sh(f"du -sm {host.store} 2>/dev/null || true").split()[0])
    return held, (
        f"{'held' if held else 'BROKEN'}: two terminals sent {sent} requests of 16 bytes; the worker grew from {before} to {peak} MiB, "
        f"and the store to {disk} MiB; {host.log('app').count('resetting')} were reset"
    )


run(case)
