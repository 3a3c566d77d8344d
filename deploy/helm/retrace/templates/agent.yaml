{{- if include "retrace.isOn" .Values.agent.enabled }}
{{- $role := list . "agent" }}
{{- $labels := include "retrace.labels" $role }}
{{- $remedy := "set agent.namespace to one with the label pod-security.kubernetes.io/enforce=privileged" }}
{{- include "retrace.requirePrivilegedNamespace" (list . (include "retrace.namespace" $role) $remedy) }}
apiVersion: apps/v1
kind: DaemonSet
metadata:
  {{- include "retrace.workloadMetadata" $role | nindent 2 }}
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
      {{- include "retrace.podMetadata" $role | nindent 6 }}
    spec:
      {{- include "retrace.podSpec" $role | nindent 6 }}
      {{- with .Values.agent.affinity }}
      affinity: {{ toJson . }}
      {{- end }}
      # An inherited listener stays in its network namespace, so both pods must use the host's. They declare no ports,
      # because the scheduler would then not place the new pod beside the old one.
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      terminationGracePeriodSeconds: 300 # The agent drains for as long as its pins are being stored.
      automountServiceAccountToken: false
      securityContext: {runAsUser: 0} # The kubelet creates host paths as root.
      containers:
        - {{ include "retrace.container" $role | indent 10 | trim }}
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
            - --coordinators=$(PEERS)
            {{- if .Values.agent.rules }}
            - --rules=/settings/rules.yaml
            {{- end }}
          env:
            - {{ include "retrace.peersVariable" . }}
            - {name: HOST_NAME, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: HOST_IP, valueFrom: {fieldRef: {fieldPath: status.hostIP}}}
          # A pod becomes ready once it has reached every shard, and stays ready: Kubernetes would replace all unready pods at
          # once. Until the takeover, the old pod answers the probes of the new one, which exits within the delay if it cannot connect.
          startupProbe: {httpGet: {path: /readyz, port: 4318}, initialDelaySeconds: 10, periodSeconds: 5, failureThreshold: 1000000}
          livenessProbe: {httpGet: {path: /healthz, port: 4318}, failureThreshold: 6}
          readinessProbe: {httpGet: {path: /healthz, port: 4318}}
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
{{- end }}
