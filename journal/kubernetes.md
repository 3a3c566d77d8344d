# The chart under Pod Security

## Problem

The chart had only been linted and rendered. In a namespace with the level `baseline`, `helm install` reported success and no pod
appeared: the API server accepts a workload, and refuses its pods later. Both roles mounted host paths. Unknown values were ignored, and the
list of coordinators was an argument in both pod templates, so a fourth coordinator replaced every pod of the fleet.

`test/kubernetes` now runs etcd, the API server and the workload and volume controllers. It has no kubelet, so no container runs.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| How does an installation fail? | `lookup` reads the namespace's label. | A hook pod would also meet cluster-wide defaults and other admission controllers. But it must be scheduled and pull the image before anything installs, and it runs at every upgrade. A pod with a scheduling gate stays `Pending` for ever, which breaks `--wait`. Neither was built. |
| Where are the coordinator's marks? | An `emptyDir` in memory. It is lost with the pod, which the Raft layer treats as a reboot, so it is safe. The cost is that a shard whose pods are all replaced at once needs all of them back. | The host's `/dev/shm` needs `privileged`, and stays as `marksOnHost`. The data volume cannot hold them, because they must not roll back with it. |
| How does a `baseline` pod reach the queue? | A static `hostPath` volume with no node affinity, and a claim for it in each namespace. | A `local` volume is tied to one node, and the kubelet would apply each pod's `fsGroup` to the agent's directory. A CSI driver would be a second privileged program. |
| How do nodes find the coordinators? | A variable from the ConfigMap, read when a container starts. A running node learns of the others from the cluster. | One Service address would give an agent a different node at each dial, but it keys its connections by address. |
