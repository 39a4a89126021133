"""Which faults meet which terminals."""
import os
from collections.abc import Callable
from dataclasses import dataclass, field, replace

from harness.network import HOST, HOST6

from . import harm, operations, releases, rivals, succession
from .faults import Faults as F
from .habits import DISMISSED, ODD, USUAL, up_to
from .succession import then_calm
from .world import BUILD, GATEWAY, SWITCH, java_program, python_program

Track = list[Callable[[F], None]]

APPLICATION: Track = [F.kill, F.kill_while_recovering, F.change_workers, F.kill_parent,
                      F.kill_worker, F.freeze_worker, F.freeze, F.take_over, F.upgrade]
DAEMON: Track = [F.kill_daemon, F.freeze_daemon, F.reload, F.flush_firewall]
DISK: Track = [F.slow_disk, F.stalled_disk, F.full_disk, F.failing_sync, F.torn_write]
LINK: Track = [F.loss, F.blackout, F.bottleneck, F.shrink_path, F.new_interface]
HARM: Track = [harm.old_store, harm.flip_bits, harm.lose_store]
STALE: Track = [harm.old_store, harm.old_store_and_drop_state, harm.fork_store, harm.fork_store]
REBUILDS: Track = [F.kill_and_drop_state, F.kill_while_rebuilding, F.long_outage_and_drop_state,
                   F.reboot]
ONE_PROCESS: Track = [F.kill, F.kill_while_recovering, F.freeze, F.take_over, F.upgrade]
MOSTLY_IDLE = ["idle", "idle", "idle", "chatty", "silent", "churn", "stopped-reader"]
STEPS = python_program("steps_gateway")
JAVA = java_program("OnSteps"), java_program("OnNetty")


@dataclass(frozen=True)
class Trial:
    """The tracks run side by side. The first has the gateway's processes to itself."""
    tracks: list[Track]
    hold_seconds: int = 60
    keepalive: list[int] = field(default_factory=list)
    sysctls: dict[str, int] = field(default_factory=dict)
    host_sysctls: dict[str, int | str] = field(default_factory=dict)
    detour: bool = False
    own_state_disk: bool = False
    store_on_it: bool = False
    plain: bool = False
    habits: list[str] = field(default_factory=lambda: list(USUAL))
    daemons: tuple[str, ...] = (f"{BUILD}/bin/holdfast",)  # It starts with the first.
    gateways: tuple[list[str], ...] = ([GATEWAY],)
    listen: str = "::"
    hosts: tuple[str, ...] = (HOST, HOST6)
    upstreams: int = 0  # For each site and family.
    push_ms: int = 0
    relays: bool = False
    encrypted: bool = False
    tls: bool = False
    sack: bool = True  # Until the first reload, which may change it.
    firewalls: bool = False
    entries_each: int = 0  # In the table, for each terminal. Zero leaves it ample.
    crowd: float = 1  # Its terminals, as a multiple of other trials'.
    shared_link: int = 0  # Bits a second each way, for each terminal.
    slow_splices: bool = False
    stacks: int = 0  # Further terminals on each of the other TCP stacks.


TRIALS = {
    # Nothing silences the host here, so even these terminals must survive.
    "impatient": Trial([[*APPLICATION, F.long_outage], DAEMON, DISK], keepalive=[2, 1, 3],
                       sysctls={"tcp_retries2": 5}),
    "links": Trial([APPLICATION, [*DAEMON, F.interrupted_reload], DISK, LINK]),
    "table": Trial([[*APPLICATION, F.kill_and_drop_state, F.kill_and_drop_state, F.reboot],
                    [*DAEMON, F.drop_state, F.drop_state, F.interrupted_drop_state], DISK, LINK]),
    "harm": Trial([[*HARM, F.kill, F.take_over], DAEMON, LINK], hold_seconds=30),
    "ruin": Trial([[*HARM, *[harm.old_store_and_drop_state] * 2, F.kill],
                   [F.drop_state, *DAEMON], LINK], hold_seconds=30, keepalive=[10, 5, 100]),
    # Silence is excused only while the table is lost and nothing at all is running.
    "restless": Trial([[*REBUILDS[:2], F.drop_state, F.drop_state_twice, F.kill, F.upgrade,
                        F.kill_during_reload], [F.look, F.reload], [F.slow_disk]],
                      keepalive=[3, 2, 4], sysctls={"tcp_retries2": 5}),
    # Round trips of up to 600 ms, with packets reordered, doubled and corrupted.
    "far": Trial([[*REBUILDS, F.kill, F.kill_while_recovering, F.take_over, F.kill_both],
                  [F.drop_state, F.reload, F.kill_daemon], [F.rough_path], DISK], detour=True,
                 habits=up_to(20_000)),
    "records": Trial([[harm.flip_bits_in_records, harm.reboot_without_records, F.take_over,
                       F.kill_and_drop_state, F.kill_while_rebuilding, F.change_workers],
                      [F.kill_daemon, F.drop_state, F.reload], [harm.fill_state_disk], DISK],
                     own_state_disk=True, hold_seconds=30, keepalive=[10, 5, 100]),
    # An application that greets, pushes and relays. No fault of the first destroys anything.
    "switch": Trial([[*APPLICATION, *REBUILDS], [*DAEMON, F.drop_state], DISK,
                     [F.loss, F.blackout, F.lose_route]], gateways=(SWITCH,), push_ms=1000,
                    relays=True, habits=up_to(100_000), hold_seconds=30),
    "stale-switch": Trial([[*STALE, harm.flip_bits, F.kill], [F.kill_daemon], [F.loss]],
                          gateways=(SWITCH,), push_ms=1500, relays=True, habits=up_to(20_000),
                          hold_seconds=20, keepalive=[10, 5, 100]),
    "stale-streams": Trial([[*STALE, F.kill], [F.kill_daemon], [F.loss]], push_ms=1500,
                           gateways=(python_program("stream_gateway"),), habits=up_to(20_000),
                           hold_seconds=20, keepalive=[10, 5, 100]),
    "late": Trial([[harm.return_at_the_deadline, harm.return_at_the_deadline_without_a_table,
                    F.kill], [F.slow_disk], [F.loss]], hold_seconds=15, keepalive=[10, 5, 100]),
    "versions": Trial([[F.other_gateway, F.other_gateway, F.kill, F.kill_and_drop_state],
                       [F.other_daemon, succession.interrupted_upgrade, F.reload], DISK, [F.loss]],
                      daemons=(f"{BUILD}/bin/holdfast", f"{BUILD}/bin/holdfast-next-version")),
    # A host that is tuned oddly, and mostly terminals that come and go.
    "dialers": Trial([[*APPLICATION, F.kill_during_reload, F.kill_both, F.kill_and_drop_state],
                      [F.reload, F.interrupted_reload, F.look, F.drop_state], DISK,
                      [F.loss, F.flap_link, F.toggle_offloads]],
                     host_sysctls={"ipv4.tcp_syncookies": 2, "ipv4.tcp_rmem": "4096 16384 65536",
                                   "ipv4.tcp_wmem": "4096 8192 32768", "ipv4.tcp_mtu_probing": 2},
                     habits=["churn", "one-shot", "modern", "silent", "corked", "trickle", "upload",
                             "both-ways", "tiny-buffers", "clamped"]),
    # One fault at a time, and after each no terminal may wait long.
    "prompt": Trial([[then_calm(fault) for fault in (
        F.kill, F.long_outage, F.kill_both, F.kill_worker, F.upgrade, F.take_over, F.freeze,
        F.change_workers, F.kill_while_recovering, F.stalled_disk, F.kill_during_reload)]],
        habits=up_to(300_000), sack=False, listen="0.0.0.0", hosts=(HOST, "198.18.1.3")),
    "standby": Trial([[*[succession.fail_over] * 3, succession.fail_over_twice,
                       succession.fail_over_without_a_table, succession.harm_a_standby,
                       F.kill_worker], [*DAEMON, F.drop_state], DISK, [F.loss, F.blackout]],
                     habits=[*USUAL, *ODD], sack=False,
                     hosts=(HOST, HOST6, "198.18.1.3", "fd42:1::3")),
    "handlers": Trial([[*APPLICATION, *[F.other_gateway] * 3, F.kill_and_drop_state],
                       [*DAEMON, F.drop_state], DISK, [F.loss, F.blackout, F.shrink_path]],
                      gateways=(python_program("handler_gateway"), [f"{BUILD}/bin/audit-handler"]),
                      hold_seconds=30, habits=[*up_to(300_000), *DISMISSED], upstreams=3),
    # A back end that ignores the numbers it has seen must drop no new record.
    "back-end": Trial([[*STALE, F.kill, F.take_over], [F.kill_daemon]], hold_seconds=20,
                      gateways=(python_program("handler_gateway"),), habits=up_to(20_000)),
    "sealed": Trial([[*APPLICATION, *HARM, succession.change_key], DAEMON, DISK], hold_seconds=30,
                    encrypted=True),
    "streams": Trial([[*ONE_PROCESS, *REBUILDS], [*DAEMON, F.drop_state],
                      [F.slow_disk, F.stalled_disk, F.failing_sync], [*LINK, F.lose_route]],
                     gateways=(python_program("stream_gateway"),),
                     habits=[*up_to(100_000), *DISMISSED], hold_seconds=30, sack=False),
    "backups": Trial([[harm.old_store, *[harm.old_store_and_drop_state] * 2, F.kill, F.take_over],
                      [F.drop_state, F.kill_daemon], [F.slow_disk], [F.loss, F.blackout]],
                     gateways=(python_program("stream_gateway"),), keepalive=[10, 5, 100],
                     habits=[*up_to(100_000), *DISMISSED], hold_seconds=30),
    "rewired": Trial([[F.kill, F.kill_and_drop_state, F.kill_and_drop_state, F.upgrade],
                      [succession.interrupted_new_interface], [F.drop_state, F.flap_link]],
                     habits=up_to(20_000), hold_seconds=30),
    "bypass": Trial([APPLICATION, [*[operations.detach_by_force] * 2,
                                   operations.remove_both_guards],
                     [F.kill_daemon, F.freeze_daemon], [F.slow_disk, F.stalled_disk]],
                    habits=up_to(300_000), hold_seconds=30),
    # Input still arrives, and the disk keeps it uncommitted while the sockets' own ACKs escape.
    "leaky": Trial([[F.kill_while_recovering, F.kill_worker, F.upgrade, F.freeze],
                    [operations.remove_the_guards_of_output], [F.drop_state, F.reload],
                    [F.slow_disk, F.stalled_disk]], habits=up_to(300_000), hold_seconds=30),
    # A hold time of a day, outages past the default one, and IPv6 alone.
    "patient": Trial([[succession.outage_of_over_a_minute, F.kill, F.kill_and_drop_state,
                       F.upgrade], [*DAEMON, F.interrupted_reload, F.look],
                      [F.loss, F.partition, F.new_interface]],
                     hold_seconds=86_400, habits=[*USUAL, *ODD], listen=HOST6, hosts=(HOST6,)),
    # Strict connection tracking on the path and on the host, which sends with BBR.
    "walled": Trial([[*APPLICATION, F.long_outage, *REBUILDS[:2]],
                     [F.kill_daemon, F.reload, F.drop_state], DISK, [F.loss, F.blackout]],
                    habits=[*USUAL, *ODD], firewalls=True, hold_seconds=30,
                    host_sysctls={"ipv4.tcp_congestion_control": "bbr"}),
    # The tombstones of short sessions keep the table full.
    "crowded": Trial([[*APPLICATION, *REBUILDS[:2]], [F.kill_daemon, F.reload, F.drop_state], DISK],
                     habits=up_to(100_000), entries_each=2, hold_seconds=30, sack=False),
    "operated": Trial([[*APPLICATION, *REBUILDS[:2]], [operations.canary, operations.dry_run],
                       [F.kill_daemon, F.drop_state, F.look, operations.reset_an_address], DISK],
                      habits=up_to(300_000), hold_seconds=30, keepalive=[10, 5, 100],
                      host_sysctls={"ipv4.tcp_timestamps": 0}),
    # The application never dies, so a lost table excuses little.
    "forgetful": Trial([[F.slow_disk, F.stalled_disk, F.freeze], [F.drop_state, F.drop_state_twice],
                        [F.loss]], gateways=(SWITCH,), push_ms=2000, relays=True,
                       habits=up_to(20_000)),
    # Three gateways want the stores. Once the faults end, one of them must serve promptly.
    "rivals": Trial([[then_calm(rivals.scramble)]], habits=up_to(20_000)),
    "rival-switches": Trial([[rivals.scramble], [*DAEMON, F.drop_state], DISK, [F.loss]],
                            gateways=(SWITCH,), push_ms=1000, relays=True, habits=up_to(20_000)),
    "rival-steps": Trial([[rivals.scramble], [F.kill_daemon, F.drop_state], DISK],
                         gateways=(STEPS, *JAVA), push_ms=3000, relays=True, habits=up_to(5000),
                         crowd=0.4, tls=True),
    "rollback": Trial([[rivals.bad_release, rivals.bad_release, F.kill], DAEMON, DISK, [F.loss]],
                      gateways=([f"{BUILD}/bin/audit-handler"],), habits=up_to(20_000)),
    "steps": Trial([[*ONE_PROCESS, succession.fail_over, *REBUILDS], [*DAEMON, F.drop_state], DISK,
                    [F.loss, F.blackout]], gateways=(STEPS,), push_ms=3000, relays=True,
                   habits=up_to(20_000), crowd=0.5, hold_seconds=30),
    "stale-steps": Trial([[*STALE, F.kill], [F.kill_daemon], [F.loss]], gateways=(STEPS,),
                         push_ms=1500, relays=True, habits=up_to(5000), crowd=0.4, hold_seconds=20,
                         keepalive=[10, 5, 100]),
    "java": Trial([[*ONE_PROCESS, *[F.other_gateway] * 3, *REBUILDS[:2]], [*DAEMON, F.drop_state],
                   DISK, [F.loss, F.blackout]], gateways=JAVA, push_ms=3000, relays=True,
                  habits=up_to(20_000), crowd=0.5, hold_seconds=30),
    "tls": Trial([[*APPLICATION, succession.fail_over, succession.change_key, *REBUILDS],
                  [*DAEMON, F.drop_state], DISK, [F.loss, F.blackout, F.shrink_path]],
                 habits=up_to(300_000), tls=True),
    "stale-tls": Trial([[*STALE, harm.flip_bits, F.kill], [F.kill_daemon], [F.loss]], tls=True,
                       habits=up_to(20_000), hold_seconds=20, keepalive=[10, 5, 100]),
    "stale-standby": Trial([[harm.old_store_under_a_standby, succession.fail_over], [F.kill_daemon],
                            [F.slow_disk]], gateways=(SWITCH,), push_ms=1500, relays=True,
                           habits=up_to(20_000), hold_seconds=20, keepalive=[10, 5, 100]),
    # The file system really fills up, which a mapped file feels too.
    "full-disk": Trial([[*APPLICATION, succession.fail_over], [harm.fill_state_disk],
                        [F.kill_daemon, F.drop_state]], own_state_disk=True, store_on_it=True,
                       habits=up_to(300_000), keepalive=[3, 2, 4], encrypted=True),
    "full-steps": Trial([[*ONE_PROCESS, F.other_gateway, succession.fail_over],
                         [harm.fill_state_disk]], own_state_disk=True, store_on_it=True,
                        gateways=(STEPS, JAVA[0]), push_ms=3000, relays=True, habits=up_to(20_000),
                        crowd=0.4),
    # Enough terminals wait behind one narrow link for their recovery to be paced.
    "paced": Trial([[succession.fault_in_a_recovery(fault) for fault in (
        F.kill, F.kill_daemon, F.freeze_daemon, F.drop_state, F.reload, F.take_over, F.blackout,
        F.kill_both, F.stalled_disk, F.kill_worker, F.kill_and_drop_state)]], crowd=2,
        habits=["chatty", "idle", "churn", "lazy-acks", "small-mss"], shared_link=10_000,
        keepalive=[3, 2, 4]),
    # Each fault comes while most sessions, which are idle, have yet to be resumed.
    "unfinished": Trial([[*map(succession.before_all_are_resumed, (
        *APPLICATION, *REBUILDS, F.drop_state, F.kill_daemon, F.freeze_daemon, F.reload,
        F.kill_both, F.stalled_disk, F.failing_sync, succession.fail_over))]], slow_splices=True,
        habits=MOSTLY_IDLE, hold_seconds=20),
    "stale-unfinished": Trial([[*map(succession.before_all_are_resumed, (
        *STALE, harm.flip_bits, harm.lose_store, F.kill_and_drop_state))], [F.kill_daemon]],
        slow_splices=True, habits=MOSTLY_IDLE, hold_seconds=20, keepalive=[10, 5, 100]),
    "stacks": Trial([[*APPLICATION, F.long_outage, succession.fail_over, *REBUILDS[:3]],
                     [F.kill_daemon, F.reload, F.drop_state], DISK], gateways=(SWITCH,),
                    push_ms=20_000, habits=["chatty"], crowd=0.05, stacks=5),
}
# The build of the last release. All begins on it, and is upgraded under load.
if OTHER := os.environ.get("AUDIT_OTHER_BUILD"):
    TRIALS["release"] = Trial(
        [[*map(succession.after_the_upgrade, (F.kill, F.kill_and_drop_state, F.take_over))],
         DISK, [F.loss, F.blackout]], habits=[*USUAL, *ODD],
        daemons=(f"{OTHER}/bin/holdfast", f"{BUILD}/bin/holdfast"),
        gateways=(["env", f"LD_LIBRARY_PATH={OTHER}/lib", f"{OTHER}/bin/holdfast-gateway"],
                  [GATEWAY]))
    TRIALS["back-and-forth"] = replace(TRIALS["release"], habits=up_to(300_000), tracks=[
        [releases.change_both, F.other_gateway, F.other_gateway, F.kill_and_drop_state],
        [releases.change_daemon_alone, F.drop_state, F.reload], [F.slow_disk], [F.loss]])
    TRIALS["back-and-forth-tls"] = replace(TRIALS["back-and-forth"], tls=True)
