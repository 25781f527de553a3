{{- $isHome := eq .Values.role "home" }}
{{- $holders := splitList " " (include "tidemark.holders" .) }}
{{- /* The pods of one template mount the same Secrets, so each home node has a set of its own. */}}
{{- range $holder := $holders }}
{{- with $ }}
---
apiVersion: apps/v1
kind: {{ ternary "StatefulSet" "Deployment" $isHome }}
metadata:
  name: {{ ternary $holder .Release.Name $isHome }}
  labels: {{- include "tidemark.labels" . | nindent 4 }}
spec:
  replicas: {{ ternary 1 .Values.replicas $isHome }}
  selector:
    matchLabels: {{- include "tidemark.labels" . | nindent 6 }}
  {{- if $isHome }}
      tidemark/node: {{ $holder }}
  serviceName: {{ .Release.Name }}-nodes
  # The sets would otherwise restart all at once.
  updateStrategy: {type: OnDelete}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.home.storageClass }}
        storageClassName: {{ . }}
        {{- end }}
        resources:
          requests: {storage: {{ .Values.storage }}}
  {{- else }}
  # A new cache warms from its neighbours before an old one goes.
  strategy:
    rollingUpdate: {maxSurge: 1, maxUnavailable: 0}
  {{- end }}
  template:
    metadata:
      labels: {{- include "tidemark.labels" . | nindent 8 }}
        {{- if $isHome }}
        tidemark/node: {{ $holder }}
        {{- end }}
    spec:
      # SIGTERM drains a node, which takes up to 35 s.
      terminationGracePeriodSeconds: 60
      # A Service's variables could pass for settings, as TIDEMARK_SQL_PORT would.
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- include "tidemark.labels" . | nindent 14 }}
      containers:
        - name: tidemark
          image: {{ required "image is required" .Values.image | quote }}
          args:
            {{- if $isHome }}
            - db
            - --name={{ $holder }}
            - --host=$(POD_NAME).{{ include "tidemark.domain" . }}
            - --bind=$(POD_IP)
            - --secrets=/etc/tidemark/{{ $holder }}
            {{- range $holders }}
            - --db={{ . }}={{ . }}-0.{{ include "tidemark.domain" $ }}:7400
            {{- end }}
            {{- else }}
            - cache
            - --site={{ .Values.site.name }}
            - --host=$(POD_IP)
            - --secrets=/etc/tidemark/{{ .Values.site.name }}
            - --db={{ required "site.home is required" .Values.site.home }}
            - --disk={{ .Values.storage | trimSuffix "i" | lower }}
            {{- end }}
            - --data-dir=/var/lib/tidemark/data
            {{- with .Values.cluster }}
            - --cluster={{ . }}
            {{- end }}
            {{- range .Values.flags }}
            - {{ quote . }}
            {{- end }}
          env:
            - {name: TIDEMARK_LOG_FORMAT, value: json}
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
            {{- if $isHome }}
            - name: TIDEMARK_POSTGRES
              valueFrom:
                secretKeyRef:
                  name: {{ required "home.postgresSecret is required" .Values.home.postgresSecret }}
                  key: url
            {{- end }}
          ports:
            - {name: sql, containerPort: 5433}
            - {name: https, containerPort: 7480}
          # A cache opens its ports only once a home node has answered.
          startupProbe:
            httpGet: {path: /healthz, port: https, scheme: HTTPS}
            periodSeconds: 2
            failureThreshold: 300
          livenessProbe:
            httpGet: {path: /healthz, port: https, scheme: HTTPS}
            timeoutSeconds: 5
          readinessProbe:
            httpGet: {path: /readyz, port: https, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 2
          resources: {{- toYaml .Values.resources | nindent 12 }}
          securityContext:
            readOnlyRootFilesystem: true
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/tidemark}
            - {name: tmp, mountPath: /tmp}
            - {name: secrets, mountPath: /etc/tidemark, readOnly: true}
            {{- if $isHome }}
            - {name: postgres, mountPath: /etc/postgres, readOnly: true}
            {{- end }}
      volumes:
        - {name: tmp, emptyDir: {}}
        {{- if $isHome }}
        - name: postgres
          secret:
            secretName: {{ .Values.home.postgresSecret }}
        {{- else }}
        - {name: data, emptyDir: {}}
        {{- end }}
        - name: secrets
          projected:
            sources:
              {{- if $.Values.certificates.issuer }}
              - secret:
                  name: {{ $.Values.certificates.usersSecret }}
                  items:
                    - {key: users, path: {{ $holder }}/users}
              {{- range $use := list "node" "server" }}
              - secret:
                  name: {{ $.Release.Name }}-{{ $holder }}-{{ $use }}
                  items:
                    - {key: tls.crt, path: {{ $holder }}/{{ $use }}.crt}
                    - {key: tls.key, path: {{ $holder }}/{{ $use }}.key}
                    {{- if eq $use "node" }}
                    - {key: ca.crt, path: {{ $holder }}/ca.crt}
                    {{- end }}
              {{- end }}
              {{- else }}
              - secret:
                  name: {{ $holder }}
                  items:
                    {{- range list "ca.crt" "node.crt" "node.key" "server.crt" "server.key" "users" }}
                    - {key: {{ . }}, path: {{ $holder }}/{{ . }}}
                    {{- end }}
              {{- end }}
{{- end }}
{{- end }}
