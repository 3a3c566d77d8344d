{{- $labels := include "retrace.labels" (list . "coordinator") -}}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}-coordinator
spec:
  serviceName: {{ .Release.Name }}-cluster
  replicas: {{ .Values.coordinator.replicas }}
  podManagementPolicy: Parallel
  selector: {matchLabels: {{ $labels }}}
  template:
    metadata:
      labels: {{ $labels }}
      annotations: {checksum/settings: {{ toYaml .Values.coordinator.settings | sha256sum | quote }}}
    spec:
      enableServiceLinks: false # Their RETRACE_* variables would be read as settings.
      imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
      securityContext: {runAsNonRoot: true, fsGroup: 65532, fsGroupChangePolicy: OnRootMismatch}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - {topologyKey: kubernetes.io/hostname, labelSelector: {matchLabels: {{ $labels }}}}
      topologySpreadConstraints:
        - {maxSkew: 1, topologyKey: topology.kubernetes.io/zone, whenUnsatisfiable: ScheduleAnyway, labelSelector: {matchLabels: {{ $labels }}}}
      containers:
        - {{ include "retrace.container" . | indent 10 | trim }}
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
            - --peers={{ include "retrace.peers" . }}
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: RETRACE_ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
          envFrom: {{ toJson .Values.coordinator.envFrom }}
          ports: [{name: api, containerPort: 7480}, {name: cluster, containerPort: 7481}]
          {{- $scheme := ternary "HTTPS" "HTTP" (hasKey .Values.coordinator.settings "api-tls-cert") }}
          livenessProbe: {httpGet: {path: /healthz, port: api, scheme: {{ $scheme }}}, failureThreshold: 6}
          readinessProbe: {httpGet: {path: /readyz, port: api, scheme: {{ $scheme }}}}
          resources: {{ toJson .Values.coordinator.resources }}
          volumeMounts:
            - {name: data, mountPath: /data}
            # The kubelet creates the subPath with the mode of /dev/shm, so the coordinator's user can write to it.
            - {name: marks, mountPath: /marks, subPath: {{ .Release.Namespace }}-{{ .Release.Name }}-marks}
            - {name: settings, mountPath: /settings}
            - {name: credentials, mountPath: /credentials}
      volumes:
        # The host's tmpfs keeps the marks when the pod is replaced, so that this does not count as a reboot.
        - {name: marks, hostPath: {path: /dev/shm, type: Directory}}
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
