# docs/kubernetes.md explains these. The first four are required.

# The part of a user's id after the colon. It cannot change.
serverName: ""
# Built from deploy/Dockerfile, with its tag.
image: ""
# A Secret that holds cluster.key and signing.key. It is mounted at /etc/halyard-secrets.
secretName: ""
# The pods' range of addresses, and those of any proxy in front. Their X-Forwarded-For is believed.
trustedProxies: []

# More of a node's file, as TOML: [clients], [media.s3] and [federation].
settings: ""
imagePullSecrets: []
clusterDomain: cluster.local
# Who may reach the nodes' metrics and status page, as the `from` of a NetworkPolicy.
monitoredFrom: []

log:
  # Five mend themselves after a power cut from which one log node does not return.
  replicas: 5
  storage: 10Gi
  storageClassName: ""
  resources:
    requests: { cpu: 500m, memory: 1Gi }
store:
  replicas: 3
  storage: 100Gi
  storageClassName: ""
  resources:
    requests: { cpu: 1, memory: 4Gi }
relay:
  replicas: 0
  resources:
    requests: { cpu: 500m, memory: 1Gi }
sync:
  replicas: 3
  resources:
    requests: { cpu: 1, memory: 2Gi }
proxy:
  replicas: 3
  image: haproxy:3.2
  # For each proxy. A polling device holds one or two.
  maxConnections: 50000
  resources:
    requests: { cpu: 500m, memory: 2Gi }
