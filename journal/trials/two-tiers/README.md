# Two tiers of shards

`two-tiers.patch` turns 0.5.0 (799eb6ad) into the prototype that [a short path](../../short-path.md) is compared with. It changes the slots' hashes, so use it only on a new cluster.

Apply it with `patch -p1`, and build. Run `init --no-tls --shards 24` for 96 hosts whose names end with their numbers. Give the nodes and `bench` the options `-Dtrial.shards=24
-Dtrial.accounts=4 -Dtrial.settings=FILE -Dtrial.log=FILE -Dtrial.step=8 -Dtrial.device=INTERFACE`. The best settings were this line, with times in µs:

    grid=0 turn=700 gateways=72-81 relays=82-89 link=2500 pace=8000 keypace=5000 gap=6000

Nodes 92 to 95 took notifications and reads, and added `pace=12000`. Each of four generators named one of them, as in `side=92`.
