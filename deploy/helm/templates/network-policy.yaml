# Sync nodes believe the X-Forwarded-For of any pod that reaches them, so only the proxy may.
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: {{ .Release.Name }}-nodes
spec:
  podSelector:
    matchLabels:
      halyard.org/node-of: {{ .Release.Name | quote }}
  ingress:
    - from:
        - podSelector:
            matchLabels:
              halyard.org/node-of: {{ .Release.Name | quote }}
      ports: [{ port: 7400 }, { port: 9400 }]
    - from:
        - podSelector:
            matchLabels: {{- include "halyard.labels" (list .Release.Name "proxy") | nindent 14 }}
      ports: [{ port: 8008 }]
    {{- with .Values.monitoredFrom }}
    - from: {{ toJson . }}
      ports: [{ port: 9400 }]
    {{- end }}
