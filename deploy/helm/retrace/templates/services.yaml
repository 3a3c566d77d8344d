apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-api
spec:
  selector: {{ include "retrace.labels" (list . "coordinator") }}
  ports: [{name: api, port: 7480}]
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-cluster
spec:
  clusterIP: None
  publishNotReadyAddresses: true # Coordinators become ready by reaching each other.
  selector: {{ include "retrace.labels" (list . "coordinator") }}
  ports: [{name: cluster, port: 7481}]
