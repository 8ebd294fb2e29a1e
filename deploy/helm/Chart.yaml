apiVersion: v2
name: halyard
description: A clustered Matrix homeserver
version: 0.6.0
appVersion: 0.6.0
# From this release on, a pod is labelled with the zone of its machine.
kubeVersion: ">=1.35.0-0"
