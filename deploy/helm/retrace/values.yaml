image:
  repository: retrace
  tag: "" # Default: the chart's appVersion.
imagePullSecrets: []

coordinator:
  # The size of the first installation. To change it later, also run `retrace admin add` or `remove`.
  replicas: 3
  credentialsSecret: retrace-coordinator-credentials
  storage: {size: 500Gi, className: ""}
  resources:
    requests: {cpu: "4", memory: 8Gi}
  settings: {} # Flags of `retrace coordinator`, such as {retention: 72h}.
  envFrom: [] # For secrets such as RETRACE_S3_SECRET_ACCESS_KEY.

agent:
  credentialsSecret: retrace-agent-credentials
  resources:
    requests: {cpu: 250m, memory: 1200M}
  # A new pod takes over from the old one, so a node needs resources for both. Use false to change buffer-size.
  takeover: true
  updateBatch: 10% # The nodes that update at the same time.
  priorityClassName: "" # With system-node-critical, a node that shuts down stops the agent after the services.
  tolerations: [{operator: Exists}]
  settings: {buffer-size: 1GB} # Flags of `retrace agent`.
  rules: {} # The content of a rule file.
