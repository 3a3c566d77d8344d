# values.schema.json refuses any other key.
image:
  repository: retrace
  tag: "" # Default: the chart's appVersion.
  pullPolicy: ""
imagePullSecrets: []
checkPodSecurity: true # Fail if the label of a namespace forbids its pods. It needs the permission to get the namespace.

# Coordinators meet the Pod Security Standard "restricted".
coordinator:
  # The size of the first installation. To change it later, also run `retrace admin add` or `remove`. No pod restarts for it.
  replicas: 3
  credentialsSecret: retrace-coordinator-credentials
  storage: {size: 500Gi, className: ""}
  resources:
    requests: {cpu: "4", memory: 8Gi}
  # By default a replaced pod rejoins as after a reboot, so if all are replaced at once, each shard waits for all of its replicas.
  # With true, a majority suffices, but the namespace must allow "privileged" pods. See journal/kubernetes.md.
  marksOnHost: false
  settings: {} # Flags of `retrace coordinator`, such as {retention: 72h}.
  envFrom: [] # For secrets such as RETRACE_S3_SECRET_ACCESS_KEY.
  nodeSelector: {}
  tolerations: []
  affinity: {} # A podAntiAffinity replaces the default, which allows one coordinator on a node.
  priorityClassName: ""
  annotations: {} # Of the StatefulSet.
  podAnnotations: {}
  podLabels: {}
  # With create, the name defaults to RELEASE-coordinator. Otherwise it is an existing account, or empty for the namespace's default.
  serviceAccount: {create: false, name: "", annotations: {}}

# Agents use the host's network and directories, so their namespace must allow "privileged" pods.
agent:
  enabled: true
  namespace: "" # Default: that of the release. It must hold credentialsSecret and imagePullSecrets.
  # Each gets the volume claim RELEASE-socket, through which its pods reach their node's agent without a hostPath.
  clientNamespaces: []
  credentialsSecret: retrace-agent-credentials
  resources:
    requests: {cpu: 250m, memory: 1200M}
  # A new pod takes over from the old one, so a node needs resources for both. Use false to change buffer-size.
  takeover: true
  updateBatch: 10% # The nodes that update at the same time.
  settings: {buffer-size: 1GB} # Flags of `retrace agent`.
  rules: {} # The content of a rule file.
  envFrom: []
  nodeSelector: {}
  tolerations: [{operator: Exists}]
  affinity: {}
  priorityClassName: "" # With system-node-critical, a node that shuts down stops the agent after the services.
  annotations: {} # Of the DaemonSet.
  podAnnotations: {}
  podLabels: {}
  serviceAccount: {create: false, name: "", annotations: {}}
