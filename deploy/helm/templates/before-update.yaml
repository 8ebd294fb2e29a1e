# An update does not look at the pods that it has yet to restart. With one of those down, it would stop a second copy of a group.
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-before-update
  annotations:
    helm.sh/hook: pre-upgrade
    helm.sh/hook-delete-policy: before-hook-creation,hook-succeeded
spec:
  backoffLimit: 0
  template:
    metadata:
      labels: {{- include "halyard.labels" (list .Release.Name "before-update") | nindent 8 }}
        halyard.org/node-of: {{ .Release.Name | quote }}
    spec:
      {{- include "halyard.podSecurity" 991 | nindent 6 }}
      imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
      restartPolicy: Never
      containers:
        - name: status
          image: {{ .Values.image | quote }}
          args: [admin, --config, /etc/halyard/halyard.toml, status, --wait, "20"]
          # The status expects the node that its file names.
          env:
            - name: HALYARD__NODE__NAME
              value: {{ .Release.Name }}-log-0
          {{- include "halyard.containerSecurity" . | nindent 10 }}
          volumeMounts:
            - { name: config, mountPath: /etc/halyard }
            - { name: secrets, mountPath: /etc/halyard-secrets }
      volumes:
        {{- include "halyard.files" . | nindent 8 }}
