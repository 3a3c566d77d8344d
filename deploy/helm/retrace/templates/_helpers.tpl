{{/*
`helm upgrade --reuse-values` omits the defaults that an earlier chart lacked, so every template accepts their absence.
A template that concerns one role takes the list of the root context and the role's name.
*/}}

{{- define "retrace.labels" -}}
{app.kubernetes.io/name: retrace, app.kubernetes.io/instance: {{ (first .).Release.Name | quote }}, app.kubernetes.io/component: {{ last . }}}
{{- end }}

{{/* Returns "true" for a Boolean that is true or absent, and otherwise nothing. */}}
{{- define "retrace.isOn" -}}
{{ if ne (toString .) "false" }}true{{ end }}
{{- end }}

{{- define "retrace.namespace" -}}
{{ (get (first .).Values (last .)).namespace | default (first .).Release.Namespace }}
{{- end }}

{{/*
Takes the root context, a namespace and the remedy. The API server accepts a workload whose pods it will refuse, so without this
Helm would report success.
*/}}
{{- define "retrace.requirePrivilegedNamespace" -}}
{{- if include "retrace.isOn" (first .).Values.checkPodSecurity -}}
{{- $level := lookup "v1" "Namespace" "" (index . 1) | dig "metadata" "labels" "pod-security.kubernetes.io/enforce" "privileged" -}}
{{- if ne $level "privileged" -}}
{{- fail (printf "namespace %s enforces the Pod Security level %s, which forbids host paths: %s" (index . 1) $level (last .)) -}}
{{- end -}}
{{- end -}}
{{- end }}

{{- define "retrace.serviceAccountName" -}}
{{- $account := (get (first .).Values (last .)).serviceAccount | default dict -}}
{{- if $account.name -}}
{{ $account.name }}
{{- else if $account.create -}}
{{ (first .).Release.Name }}-{{ last . }}
{{- end -}}
{{- end }}

{{- define "retrace.workloadMetadata" -}}
name: {{ (first .).Release.Name }}-{{ last . }}
namespace: {{ include "retrace.namespace" . | quote }}
{{- with (get (first .).Values (last .)).annotations }}
annotations: {{ toJson . }}
{{- end }}
{{- end }}

{{/* A change of the checksum replaces the pods, so it covers only what they read at their start and cannot learn later. */}}
{{- define "retrace.podMetadata" -}}
{{- $values := get (first .).Values (last .) -}}
{{- $settings := ternary (list $values.settings $values.rules) $values.settings (eq (last .) "agent") -}}
labels: {{ merge (include "retrace.labels" . | fromYaml) ($values.podLabels | default dict) | toJson }}
annotations: {{ merge (dict "checksum/settings" (toYaml $settings | sha256sum)) ($values.podAnnotations | default dict) | toJson }}
{{- end }}

{{- define "retrace.podSpec" -}}
{{- $values := get (first .).Values (last .) -}}
enableServiceLinks: false # Their RETRACE_* variables would be read as settings.
imagePullSecrets: {{ toJson (first .).Values.imagePullSecrets }}
{{- with include "retrace.serviceAccountName" . }}
serviceAccountName: {{ quote . }}
{{- end }}
{{- range $field := list "nodeSelector" "tolerations" "priorityClassName" }}
{{- with get $values $field }}
{{ $field }}: {{ toJson . }}
{{- end }}
{{- end }}
{{- end }}

{{- define "retrace.container" -}}
{{- $root := first . -}}
{{- $values := get $root.Values (last .) -}}
name: retrace
image: "{{ $root.Values.image.repository }}:{{ $root.Values.image.tag | default $root.Chart.AppVersion }}"
{{- with $root.Values.image.pullPolicy }}
imagePullPolicy: {{ . }}
{{- end }}
securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
envFrom: {{ $values.envFrom | default list | toJson }}
resources: {{ toJson $values.resources }}
{{- end }}

{{- define "retrace.domain" -}}
{{ .Release.Name }}-cluster.{{ .Release.Namespace }}.svc
{{- end }}

{{- define "retrace.peers" -}}
{{- range $index := until (int .Values.coordinator.replicas) -}}
{{ if $index }},{{ end }}{{ $.Release.Name }}-coordinator-{{ $index }}.{{ include "retrace.domain" $ }}:7481
{{- end -}}
{{- end }}

{{/* A running node learns of new coordinators from the others, so the list stays out of the pod templates. */}}
{{- define "retrace.peersVariable" -}}
{name: PEERS, valueFrom: {configMapKeyRef: {name: {{ .Release.Name }}-settings, key: peers}}}
{{- end }}
