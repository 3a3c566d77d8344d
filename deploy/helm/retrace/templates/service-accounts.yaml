{{- range $name := list "agent" "coordinator" }}
{{- $role := list $ $name }}
{{- $values := get $.Values $name }}
{{- $account := $values.serviceAccount | default dict }}
{{- if and $account.annotations (not $account.create) }}
{{- fail (printf "%s.serviceAccount.annotations needs %s.serviceAccount.create=true" $name $name) }}
{{- end }}
{{- if and $account.create (include "retrace.isOn" $values.enabled) }}
---
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ include "retrace.serviceAccountName" $role | quote }}
  namespace: {{ include "retrace.namespace" $role | quote }}
  annotations: {{ $account.annotations | default dict | toJson }}
{{- end }}
{{- end }}
