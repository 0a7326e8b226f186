"""Starting servers so that none outlives its run."""

import contextlib
import socket
import subprocess

COPIES = 5


def output(*command, **how):
    """Runs a command to its end, and gives what it printed."""
    done = subprocess.run(list(map(str, command)), capture_output=True, text=True, check=False, **how)
    if done.returncode != 0:
        raise RuntimeError(f"{command[0]} failed:\n{done.stdout[-2000:]}{done.stderr[-2000:]}")
    return done.stdout


@contextlib.contextmanager
def server(command, stop_signal, **how):
    with subprocess.Popen(list(map(str, command)), text=True, **how) as process:
        try:
            yield process
        finally:
            process.send_signal(stop_signal)


def free_ports():
    """One on loopback for each copy."""
    with contextlib.ExitStack() as stack:
        sockets = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(COPIES)]
        return [each.getsockname()[1] for each in sockets]


def disk_bytes(path):
    return int(output("du", "--summarize", "--block-size=1", path).split()[0])
