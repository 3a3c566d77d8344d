{{- range $namespace := list .Release.Namespace (include "retrace.namespace" (list . "agent")) | uniq }}
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ $.Release.Name }}-settings
  namespace: {{ quote $namespace }}
data:
  peers: {{ include "retrace.peers" $ | quote }}
  {{- /* JSON is valid YAML, and toYaml would wrap a long list element. */}}
  agent.yaml: {{ toJson $.Values.agent.settings | quote }}
  rules.yaml: {{ toYaml $.Values.agent.rules | quote }}
  {{- if eq $namespace $.Release.Namespace }}
  coordinator.yaml: {{ toJson $.Values.coordinator.settings | quote }}
  {{- end }}
{{- end }}
