"""Plays a workload on many machines, from a list of hosts to one report: see docs/fleet.md."""

import argparse
import sys
from pathlib import Path

import local
import merge
import node_trials
import over_ssh
import play
import prepare
import uneven
import zones
from layout import FleetError


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="fleet", description=__doc__)
    commands = parser.add_subparsers(required=True)
    binary = argparse.ArgumentParser(add_help=False)
    binary.add_argument("--halyard", type=Path, default=Path("target/release/halyard"))
    binaries = argparse.ArgumentParser(add_help=False, parents=[binary])
    binaries.add_argument("--server", type=Path, help="another build, to play the nodes")
    listing = argparse.ArgumentParser(add_help=False)
    listing.add_argument("hosts", type=Path, help="on each line a role, and then its hosts")
    planning = argparse.ArgumentParser(add_help=False, parents=[binaries])
    planning.add_argument("workload", type=Path)
    planning.add_argument("--folder", type=Path, required=True, help="gets the plan and secrets")
    planning.add_argument("--scale", type=float, default=1.0)
    planning.add_argument("--partitions", type=int, help="by default, one for each store")
    planning.add_argument("--first-port", type=int, default=7400, help="see docs/fleet.md")
    planning.add_argument(
        "--steps",
        type=prepare.steps,
        metavar="LOADxSECONDS,...",
        help="play only these loads, such as 0.5x30,1x120, with no faults and no large changes",
    )
    planning.add_argument(
        "--trials",
        type=float,
        metavar="LOAD",
        help="the steps replace only the first phase, and the others follow at this load",
    )
    planning.add_argument(
        "--scattered",
        action="store_true",
        help="every slice polls every worker, as clients do that have no load balancer",
    )
    planning.add_argument("--devices", type=int, help="in place of the workload's, before --scale")
    planning.add_argument("--age", type=int, metavar="SECONDS", help="in place of its `age_s`")
    planning.add_argument(
        "--rooms",
        type=prepare.share,
        default=1.0,
        metavar="SHARE",
        help="of the `connected` rooms, which keep all their traffic",
    )
    planning.add_argument(
        "--slow",
        type=prepare.slowing,
        action="append",
        default=[],
        metavar="ROLE:SHARE@FROM[-TO]",
        help="in these seconds they share each core with a busy loop, such as sync:0.1@60-90",
    )

    planning.add_argument(
        "--zone-trials",
        type=zones.trials,
        default=[],
        metavar=",".join(zones.TRIALS),
        help="at the end, do each of these to the next zone",
    )
    planning.add_argument(
        "--node-trials",
        type=node_trials.trials,
        default=[],
        metavar=",".join(node_trials.TRIALS),
        help="then kill a tenth of the workers, or restart every node in turn or all at once",
    )
    planning.add_argument("--away-s", type=int, default=30, help="for such a zone or tenth")
    planning.add_argument("--restart-s", type=int, default=20, help="for each node in turn")
    planning.add_argument(
        "--spend-world", action="store_true", help="play on the world and not on a copy, once"
    )

    command = commands.add_parser("run", parents=[listing, planning], help="do it all, over ssh")
    command.add_argument("--remote", default="halyard-fleet", help="the folder on each host")
    command.set_defaults(do=over_ssh.run)

    command = commands.add_parser("local", parents=[planning], help="do it all on this machine")
    command.add_argument(
        "crews",
        type=local.crew,
        nargs="+",
        metavar="ROLE:COUNT[@CORES]",
        help="the processes and their cores, such as log:3@0 store:3@1 sync:2@2 sim:1@3",
    )
    command.add_argument("--first-address", type=local.loopback, default="127.0.1.1")
    command.add_argument("--zones", type=int, default=0, help="deals each role's nodes to so many")
    command.add_argument("--shared-cores", action="store_true", help="of all nodes, among all")
    command.add_argument("--round-trip-ms", type=float, default=0, help="between nodes")
    command.add_argument("--link-cores", type=local.cores, help="by default, the simulators'")
    uneven.add_options(command)
    command.set_defaults(do=local.run)

    command = commands.add_parser("prepare", parents=[listing, planning], help="make the folder")
    command.set_defaults(do=prepare.command)

    command = commands.add_parser("play", parents=[binaries], help="play one machine's part")
    command.add_argument("--host", required=True, help="this machine, as the list names it")
    command.add_argument("--name", help="only this one of the host's nodes and slices")
    command.add_argument("--folder", type=Path, default=Path(sys.argv[0]).parent)
    command.add_argument("--data", type=Path, required=True, help="keeps the world between plays")
    command.add_argument("--out", type=Path, required=True, help="gets what `merge` needs")
    command.add_argument("--rejoin", action="store_true", help="the run, after a loss of power")
    command.add_argument("--slices-sharing", type=int, default=1, help=argparse.SUPPRESS)
    command.set_defaults(do=play.play)

    command = commands.add_parser("stop", help="end the play on this machine, and so on all")
    command.add_argument("--data", type=Path, required=True)
    command.set_defaults(do=play.stop)

    command = commands.add_parser("merge", parents=[binary], help="make the report")
    command.add_argument("outputs", type=Path, nargs="+", help="hold the machines' --out folders")
    command.add_argument("--report", type=Path, required=True, help="the folder to write")
    command.set_defaults(do=merge.merge)
    args = parser.parse_args()
    if args.do in (over_ssh.run, local.run) and "power" in args.zone_trials:
        parser.error("only you can cut the power, so that trial needs `prepare` and `play`")
    return args


if __name__ == "__main__":
    arguments = parse()
    try:
        sys.exit(arguments.do(arguments))
    except (FleetError, OSError) as error:
        sys.exit(f"fleet: {error}")
