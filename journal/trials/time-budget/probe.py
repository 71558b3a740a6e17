#!/usr/bin/env python3
"""Times a bare TCP round trip to the next machine, which runs this too, and an fsync. Arguments: that machine, a directory."""
import os
import socket
import sys
import threading
import time
from collections.abc import Callable

PORT = 7390


def echo() -> None:
    peer, _ = socket.create_server(('', PORT)).accept()
    while data := peer.recv(256):
        peer.send(data)


def timed(action: Callable[[], object]) -> str:
    times = []
    for _ in range(500):
        start = time.perf_counter()
        action()
        times.append(1000 * (time.perf_counter() - start))
        time.sleep(0.003)
    times.sort()
    return f'{times[250]:.2f} {times[495]:.2f}'


server = threading.Thread(target=echo)
server.start()
time.sleep(4)
with socket.create_connection((sys.argv[1], PORT)) as link:
    trips = timed(lambda: (link.send(bytes(200)), link.recv(256)))
file = os.open(sys.argv[2] + '/probe', os.O_CREAT | os.O_WRONLY | os.O_DSYNC)
os.write(file, bytes(4096))
print('round trip', trips, 'fsync', timed(lambda: os.pwrite(file, bytes(4096), 0)))
server.join(20)
