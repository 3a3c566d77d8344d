apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-settings
data:
  {{- /* JSON is valid YAML, and toYaml would wrap a long list element. */}}
  agent.yaml: {{ toJson .Values.agent.settings | quote }}
  coordinator.yaml: {{ toJson .Values.coordinator.settings | quote }}
  rules.yaml: {{ toYaml .Values.agent.rules | quote }}
