# docs/operating/kubernetes.md is the guide. `payledger cluster kubernetes` writes the first five values.

# These are part of every node's address, and cannot change. Peers use the port after `port`, and the probe the next.
name: ""
namespace: ""
port: 7400
# How many pods each zone has. Drain a node before you lower its zone's number.
zones: {}
# Until this time, the first pods found the cluster if their volumes are empty and their first records have not expired. They then wait until the Secret NAME-founding is deleted.
foundUntil: ""

image: ""
imagePullSecrets: []

# The label of machines whose value is the zone's name. With --regions, it is topology.kubernetes.io/region.
# If it is empty, pods go anywhere, which is only for a trial.
topologyKey: topology.kubernetes.io/zone
nodeSelector: {}
tolerations: []
podAnnotations: {}
serviceAccountName: ""

# A pod sizes its threads by `cores`. It has no limit on CPU, since being throttled would stall payments.
cores: 2
memory: 8Gi
storage: 100Gi
storageClassName: ""

# The `tuning` of node.json, which applies as each pod restarts.
tuning: {}
javaOptions: ""
# For the archive's AWS_* variables, or its directory.
envFrom: []
volumes: []
volumeMounts: []

# A Secret with ca.crt, tls.crt and tls.key. Default: NAME-tls
tlsSecret: ""
# Keeps the proof that a disk is current in the machine's /dev/shm. Without it, every new pod counts as a reboot.
proofOnHost: true
# How long a pod that is to stop waits for `can-stop`.
stopWaitSeconds: 600
# Pods whose volume is empty, and which are to keep their node's number. It is for a shard 0 that waits for them.
keepNumber: []
# The address on which a pod listens. $(POD_IP) shuts `kubectl port-forward` out.
listen: 0.0.0.0
