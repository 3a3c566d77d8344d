{{- $role := list . "coordinator" }}
{{- $labels := include "retrace.labels" $role }}
{{- if .Values.coordinator.marksOnHost }}
{{- include "retrace.requirePrivilegedNamespace" (list . .Release.Namespace "remove coordinator.marksOnHost") }}
{{- end }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  {{- include "retrace.workloadMetadata" $role | nindent 2 }}
spec:
  serviceName: {{ .Release.Name }}-cluster
  replicas: {{ .Values.coordinator.replicas }}
  podManagementPolicy: Parallel
  selector: {matchLabels: {{ $labels }}}
  template:
    metadata:
      {{- include "retrace.podMetadata" $role | nindent 6 }}
    spec:
      {{- include "retrace.podSpec" $role | nindent 6 }}
      securityContext: {runAsNonRoot: true, fsGroup: 65532, fsGroupChangePolicy: OnRootMismatch, seccompProfile: {type: RuntimeDefault}}
      {{- $affinity := .Values.coordinator.affinity | default dict }}
      affinity:
        {{- range $kind, $terms := $affinity }}
        {{ $kind }}: {{ toJson $terms }}
        {{- end }}
        {{- if not (hasKey $affinity "podAntiAffinity") }}
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - {topologyKey: kubernetes.io/hostname, labelSelector: {matchLabels: {{ $labels }}}}
        {{- end }}
      topologySpreadConstraints:
        - {maxSkew: 1, topologyKey: topology.kubernetes.io/zone, whenUnsatisfiable: ScheduleAnyway, labelSelector: {matchLabels: {{ $labels }}}}
      containers:
        - {{ include "retrace.container" $role | indent 10 | trim }}
          args:
            - coordinator
            - --config=/settings/coordinator.yaml
            - --credentials-dir=/credentials
            - --data-dir=/data/retrace
            - --mark-dir=/marks/$(POD_NAME)
            - --name=$(POD_NAME)
            - --api-address=0.0.0.0:7480
            - --cluster-address=0.0.0.0:7481
            - --advertise-address=$(POD_NAME).{{ include "retrace.domain" . }}:7481
            - --peers=$(PEERS)
          env:
            - {{ include "retrace.peersVariable" . }}
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: RETRACE_ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
          ports: [{name: api, containerPort: 7480}, {name: cluster, containerPort: 7481}]
          {{- $scheme := ternary "HTTPS" "HTTP" (hasKey .Values.coordinator.settings "api-tls-cert") }}
          livenessProbe: {httpGet: {path: /healthz, port: api, scheme: {{ $scheme }}}, failureThreshold: 6}
          readinessProbe: {httpGet: {path: /readyz, port: api, scheme: {{ $scheme }}}}
          volumeMounts:
            - {name: data, mountPath: /data}
            # The kubelet creates the subPath with the mode of its volume, so the coordinator's user can write to it.
            - {name: marks, mountPath: /marks, subPath: {{ .Release.Namespace }}-{{ .Release.Name }}-marks}
            - {name: settings, mountPath: /settings}
            - {name: credentials, mountPath: /credentials}
      volumes:
        {{- if .Values.coordinator.marksOnHost }}
        - {name: marks, hostPath: {path: /dev/shm, type: Directory}}
        {{- else }}
        - {name: marks, emptyDir: {medium: Memory}}
        {{- end }}
        - {name: settings, configMap: {name: {{ .Release.Name }}-settings}}
        - {name: credentials, secret: {secretName: {{ .Values.coordinator.credentialsSecret }}}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: {{ .Values.coordinator.storage.size }}}}
        {{- with .Values.coordinator.storage.className }}
        storageClassName: {{ . }}
        {{- end }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}-coordinator
spec:
  maxUnavailable: 1
  selector: {matchLabels: {{ $labels }}}
