{{- define "tidemark.labels" -}}
app.kubernetes.io/name: tidemark
app.kubernetes.io/instance: {{ .Release.Name }}
{{- end }}

{{/* Those who have certificates, with spaces between: each home node, or the site. */}}
{{- define "tidemark.holders" -}}
{{- if eq .Values.role "home" -}}
{{- range $i := until (int .Values.replicas) }}{{ if $i }} {{ end }}{{ $.Release.Name }}-{{ $i }}{{ end -}}
{{- else if eq .Values.role "site" -}}
{{- required "site.name is required" .Values.site.name -}}
{{- else -}}
{{- fail "role must be home or site" -}}
{{- end -}}
{{- end }}

{{- define "tidemark.domain" -}}
{{- .Values.home.domain | default (printf "%s-nodes.%s.svc.cluster.local" .Release.Name .Release.Namespace) -}}
{{- end }}
