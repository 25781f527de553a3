{{- if .Values.certificates.issuer }}
{{- range $holder := splitList " " (include "tidemark.holders" .) }}
{{- range $use := list "node" "server" }}
---
apiVersion: cert-manager.io/v1
kind: Certificate
metadata:
  name: {{ $.Release.Name }}-{{ $holder }}-{{ $use }}
  labels: {{- include "tidemark.labels" $ | nindent 4 }}
spec:
  secretName: {{ $.Release.Name }}-{{ $holder }}-{{ $use }}
  issuerRef: {{- toYaml $.Values.certificates.issuer | nindent 4 }}
  privateKey: {algorithm: ECDSA}
  commonName: {{ $holder }}
  {{- if eq $use "node" }}
  subject:
    organizationalUnits: [{{ ternary "replica" "site" (eq $.Values.role "home") }}]
  usages: [digital signature, client auth, server auth]
  {{- else }}
  dnsNames: {{ concat (list $.Release.Name (printf "%s.%s.svc" $.Release.Name $.Release.Namespace)) $.Values.certificates.dnsNames | toJson }}
  usages: [digital signature, server auth]
  {{- end }}
{{- end }}
{{- end }}
{{- end }}
