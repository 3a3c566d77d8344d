{{- $labels := include "retrace.labels" (list . "agent") -}}
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: {{ .Release.Name }}-agent
spec:
  selector: {matchLabels: {{ $labels }}}
  updateStrategy:
    {{- if .Values.agent.takeover }}
    rollingUpdate: {maxSurge: {{ .Values.agent.updateBatch }}, maxUnavailable: 0}
    {{- else }}
    rollingUpdate: {maxSurge: 0, maxUnavailable: {{ .Values.agent.updateBatch }}}
    {{- end }}
  minReadySeconds: 20
  template:
    metadata:
      labels: {{ $labels }}
      annotations: {checksum/settings: {{ list .Values.agent.settings .Values.agent.rules | toYaml | sha256sum | quote }}}
    spec:
      enableServiceLinks: false # Their RETRACE_* variables would be read as settings.
      # An inherited listener stays in its network namespace, so both pods must use the host's. They declare no ports,
      # because the scheduler would then not place the new pod beside the old one.
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      terminationGracePeriodSeconds: 35 # The agent drains for up to 25 s.
      priorityClassName: {{ .Values.agent.priorityClassName | quote }}
      automountServiceAccountToken: false
      imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
      tolerations: {{ toJson .Values.agent.tolerations }}
      securityContext: {runAsUser: 0} # The kubelet creates host paths as root.
      containers:
        - {{ include "retrace.container" . | indent 10 | trim }}
          args:
            - agent
            - --takeover
            - --idle-after-takeover # The kubelet would restart a container that exits, which would take over again.
            - --config=/settings/agent.yaml
            - --credentials-dir=/credentials
            - --data-dir=/data
            - --buffer-dir=/buffer/agent
            - --socket=/run/retrace/agent.sock
            - --host=$(HOST_NAME)
            - --host-addresses=$(HOST_IP)
            - --grpc-address=0.0.0.0:4317
            - --http-address=0.0.0.0:4318
            - --coordinators={{ include "retrace.peers" . }}
            {{- if .Values.agent.rules }}
            - --rules=/settings/rules.yaml
            {{- end }}
          env:
            - {name: HOST_NAME, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: HOST_IP, valueFrom: {fieldRef: {fieldPath: status.hostIP}}}
          # A pod becomes ready once it has reached every shard, and stays ready: Kubernetes would replace all unready pods at
          # once. Until the takeover, the old pod answers the probes of the new one, which exits within the delay if it cannot connect.
          startupProbe: {httpGet: {path: /readyz, port: 4318}, initialDelaySeconds: 10, periodSeconds: 5, failureThreshold: 1000000}
          livenessProbe: {httpGet: {path: /healthz, port: 4318}, failureThreshold: 6}
          readinessProbe: {httpGet: {path: /healthz, port: 4318}}
          resources: {{ toJson .Values.agent.resources }}
          volumeMounts:
            - {name: buffer, mountPath: /buffer}
            - {name: socket, mountPath: /run/retrace}
            - {name: data, mountPath: /data}
            - {name: settings, mountPath: /settings}
            - {name: credentials, mountPath: /credentials}
      volumes:
        # The host's tmpfs keeps the buffer when the pod is replaced.
        - {name: buffer, hostPath: {path: /dev/shm/{{ .Release.Name }}-agent, type: DirectoryOrCreate}}
        - {name: socket, hostPath: {path: /run/retrace, type: DirectoryOrCreate}}
        - {name: data, hostPath: {path: /var/lib/{{ .Release.Name }}-agent, type: DirectoryOrCreate}}
        - {name: settings, configMap: {name: {{ .Release.Name }}-settings}}
        - {name: credentials, secret: {secretName: {{ .Values.agent.credentialsSecret }}}}
