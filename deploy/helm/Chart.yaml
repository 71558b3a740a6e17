apiVersion: v2
name: payledger
description: A sharded, replicated double-entry ledger that applies every payment exactly once.
type: application
# The chart's own version. The image is a value, and the ledger has its own.
version: 1.0.0
kubeVersion: ">=1.28.0-0"
