apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "tidemark.labels" . | nindent 4 }}
spec:
  selector: {{- include "tidemark.labels" . | nindent 4 }}
  ports:
    - {name: sql, port: 5433}
    - {name: https, port: 7480}
{{- if eq .Values.role "home" }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-nodes
  labels: {{- include "tidemark.labels" . | nindent 4 }}
spec:
  clusterIP: None
  # Home nodes must find each other to become ready.
  publishNotReadyAddresses: true
  selector: {{- include "tidemark.labels" . | nindent 4 }}
  ports:
    - {name: node-tcp, port: 7400}
    - {name: node-udp, port: 7400, protocol: UDP}
{{- end }}
