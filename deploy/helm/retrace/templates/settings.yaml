apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-settings
data:
  agent.yaml: {{ toYaml .Values.agent.settings | quote }}
  coordinator.yaml: {{ toYaml .Values.coordinator.settings | quote }}
  rules.yaml: {{ toYaml .Values.agent.rules | quote }}
