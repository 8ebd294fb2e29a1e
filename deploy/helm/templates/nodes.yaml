{{- if not .Values.trustedProxies }}
{{- fail "set trustedProxies to the pods' range of addresses, such as [10.244.0.0/16]" }}
{{- end }}
# Nodes must find each other before any is ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-nodes
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector:
    halyard.org/node-of: {{ .Release.Name | quote }}
  ports:
    - { name: nodes, port: 7400 }
    - { name: admin, port: 9400 }
{{- range $role := list "log" "store" "relay" "sync" }}
{{- $set := get $.Values $role }}
{{- $labels := list $.Release.Name $role }}
---
# One set spans the zones, so that an update restarts one node of this role at a time.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $.Release.Name }}-{{ $role }}
spec:
  serviceName: {{ $.Release.Name }}-nodes
  replicas: {{ $set.replicas }}
  # A new cluster, and one that restarts whole, is ready only once its nodes have met.
  podManagementPolicy: Parallel
  # Time for a sync node to fill its shards and get them back, before the next one hands over its own.
  minReadySeconds: {{ eq $role "sync" | ternary 20 0 }}
  selector:
    matchLabels: {{- include "halyard.labels" $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- include "halyard.labels" $labels | nindent 8 }}
        halyard.org/node-of: {{ $.Release.Name | quote }}
      annotations:
        # New settings restart the nodes. A longer list of nodes does not, since the map tells them.
        halyard.org/settings: {{ sha256sum $.Values.settings | quote }}
    spec:
      {{- include "halyard.podSecurity" 991 | nindent 6 }}
      {{- include "halyard.spread" $labels | nindent 6 }}
      imagePullSecrets: {{ toJson $.Values.imagePullSecrets }}
      # SIGTERM answers the parked polls and hands over what this node leads.
      terminationGracePeriodSeconds: 30
      containers:
        - name: halyard
          image: {{ required "set image to one built from deploy/Dockerfile" $.Values.image | quote }}
          args: [node, --config, /etc/halyard/halyard.toml]
          env:
            - name: HALYARD__NODE__NAME
              valueFrom:
                fieldRef: { fieldPath: metadata.name }
            - name: HALYARD__NODE__ZONE
              valueFrom:
                fieldRef: { fieldPath: "metadata.labels['topology.kubernetes.io/zone']" }
            - name: HALYARD__NODE__ROLES
              value: {{ $role }}
            - name: HALYARD__NODE__ADDRESS
              value: $(HALYARD__NODE__NAME).{{ include "halyard.domain" $ }}:7400
            {{- if eq $role "sync" }}
            - name: HALYARD__NODE__CLIENT_LISTEN
              value: 0.0.0.0:8008
            - name: HALYARD__CLIENTS__TRUSTED_PROXIES
              value: {{ join "," $.Values.trustedProxies | quote }}
            {{- end }}
          ports:
            - { name: admin, containerPort: 9400 }
          # A node with data is ready once it has caught up and votes, so the next may then stop.
          readinessProbe:
            httpGet: { path: /health, port: {{ eq $role "sync" | ternary 8008 9400 }} }
            periodSeconds: 2
            timeoutSeconds: 2
          # After a disk's failure a node checks every file before it listens.
          startupProbe:
            tcpSocket: { port: 9400 }
            periodSeconds: 2
            failureThreshold: 1800
          # Not /health: a restart does not help a node that waits for others.
          livenessProbe:
            httpGet: { path: /metrics, port: 9400 }
            periodSeconds: 10
            timeoutSeconds: 10
            failureThreshold: 6
          resources: {{ toJson $set.resources }}
          {{- include "halyard.containerSecurity" . | nindent 10 }}
          volumeMounts:
            - { name: config, mountPath: /etc/halyard }
            - { name: secrets, mountPath: /etc/halyard-secrets }
            - { name: data, mountPath: /var/lib/halyard }
      volumes:
        {{- include "halyard.files" $ | nindent 8 }}
  {{- if not $set.storage }}
        - { name: data, emptyDir: {} }
  {{- else }}
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $set.storageClassName }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: { storage: {{ quote $set.storage }} }
  {{- end }}
{{- end }}
