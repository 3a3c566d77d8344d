package wire

// ClusterParameter is an optional query parameter of Path. A coordinator refuses the stream unless it has that cluster ID.
const ClusterParameter = "cluster"
