{{- define "retrace.labels" -}}
{app.kubernetes.io/name: retrace, app.kubernetes.io/instance: {{ (first .).Release.Name | quote }}, app.kubernetes.io/component: {{ last . }}}
{{- end }}

{{- define "retrace.container" -}}
name: retrace
image: "{{ .Values.image.repository }}:{{ .Values.image.tag | default .Chart.AppVersion }}"
securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
{{- end }}

{{- define "retrace.domain" -}}
{{ .Release.Name }}-cluster.{{ .Release.Namespace }}.svc
{{- end }}

{{- define "retrace.peers" -}}
{{- range $index := until (int .Values.coordinator.replicas) -}}
{{ if $index }},{{ end }}{{ $.Release.Name }}-coordinator-{{ $index }}.{{ include "retrace.domain" $ }}:7481
{{- end -}}
{{- end }}
