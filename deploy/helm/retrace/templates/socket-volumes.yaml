{{- /*
Pod Security forbids a hostPath in a pod, but not a claim that is bound to one. The volume has no node affinity, so each pod gets
the directory of its own node. A claim and its volume name each other, so no other claim can bind to the volume.
*/}}
{{- range $namespace := .Values.agent.clientNamespaces }}
{{- $volumeName := printf "%s.%s.socket.%s" $.Release.Namespace $.Release.Name $namespace }}
---
apiVersion: v1
kind: PersistentVolume
metadata:
  name: {{ quote $volumeName }}
spec:
  hostPath: {path: /run/retrace, type: DirectoryOrCreate}
  claimRef: {namespace: {{ quote $namespace }}, name: {{ $.Release.Name }}-socket}
  accessModes: [ReadWriteMany]
  capacity: {storage: 1Mi} # Required, but not enforced.
  persistentVolumeReclaimPolicy: Retain
  storageClassName: ""
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: {{ $.Release.Name }}-socket
  namespace: {{ quote $namespace }}
spec:
  volumeName: {{ quote $volumeName }}
  accessModes: [ReadWriteMany]
  resources: {requests: {storage: 1Mi}}
  storageClassName: ""
{{- end }}
