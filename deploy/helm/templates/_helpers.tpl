{{/* Takes the release's name and a role. */}}
{{- define "halyard.labels" -}}
app.kubernetes.io/name: halyard
app.kubernetes.io/instance: {{ index . 0 | quote }}
app.kubernetes.io/component: {{ index . 1 }}
{{- end }}

{{/* What follows a pod's name in its address. HAProxy's resolver searches no domains. */}}
{{- define "halyard.domain" -}}
{{ .Release.Name }}-nodes.{{ .Release.Namespace }}.svc.{{ .Values.clusterDomain }}
{{- end }}

{{/* Takes the chart's context and a role, and gives a line of TOML for each of its nodes. */}}
{{- define "halyard.addresses" -}}
{{- $ := index . 0 }}
{{- $role := index . 1 }}
{{- range until (int (get $.Values $role).replicas) }}
{{- $pod := printf "%s-%s-%d" $.Release.Name $role . }}
"{{ $pod }}" = "{{ $pod }}.{{ include "halyard.domain" $ }}:7400"
{{- end }}
{{- end }}

{{/* Takes the release's name and a role. No machine gets two of its pods while another is free. */}}
{{- define "halyard.spread" -}}
topologySpreadConstraints:
  - topologyKey: topology.kubernetes.io/zone
    maxSkew: 1
    whenUnsatisfiable: DoNotSchedule
    labelSelector:
      matchLabels: {{- include "halyard.labels" . | nindent 8 }}
  - topologyKey: kubernetes.io/hostname
    maxSkew: 1
    whenUnsatisfiable: ScheduleAnyway
    labelSelector:
      matchLabels: {{- include "halyard.labels" . | nindent 8 }}
{{- end }}

{{/* Takes a user's id. */}}
{{- define "halyard.podSecurity" -}}
automountServiceAccountToken: false
enableServiceLinks: false
securityContext:
  runAsNonRoot: true
  runAsUser: {{ . }}
  fsGroup: {{ . }}
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: { type: RuntimeDefault }
{{- end }}

{{- define "halyard.containerSecurity" -}}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: { drop: [ALL] }
{{- end }}

{{/* The volumes with a node's file and its keys. */}}
{{- define "halyard.files" -}}
- name: config
  configMap: { name: {{ .Release.Name }}-nodes }
- name: secrets
  secret:
    secretName: {{ required "set secretName to a Secret that holds cluster.key and signing.key" .Values.secretName | quote }}
    defaultMode: 0440
{{- end }}
