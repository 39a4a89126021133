"""server.cpp in Python. Usage: handler|steps ADDRESS DIRECTORY [KEYS]."""
import dataclasses
import sys

from holdfast import (Connection, Frame, Framing, Handler, Server, ServerOptions, StepKind, Steps,
                      Tls)


def approval(payment: bytes) -> bytes:
    return b"%s0210%s00%s" % (payment[:10], payment[14:40], payment[42:])


class Approver(Handler):
    def on_message(self, connection: Connection, frame: Frame) -> None:
        connection.send(approval(frame.message))


def take_steps(steps: Steps) -> None:
    message = StepKind.MESSAGE
    for step in steps:
        if step.kind == message:
            step.reply(approval(step.data))
        else:
            step.commit()


options = ServerOptions(listen=sys.argv[2], directory=sys.argv[3], framing=Framing.length(2))
for keys in sys.argv[4:]:
    options = dataclasses.replace(options, store_key=f"{keys}/store.key",
                                  tls=Tls.server(f"{keys}/tls.pem", f"{keys}/tls.key"))
if sys.argv[1] == "handler":
    Server(options, Approver()).run()
else:
    take_steps(Steps(options))
