# An example of Holdfast and a gateway with a standby, on the network of each node. It has been run
# by `podman kube play`, and not by a kubelet. See holdfast-installing(7).
apiVersion: v1
kind: ConfigMap
metadata:
  name: holdfast
data:
  holdfast.toml: |
    [[service]]
    name = "gateway"
    port = 7000
    user = 7000
---
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: holdfast
spec:
  selector:
    matchLabels: {app: holdfast}
  # A node has one daemon at a time. The filter carries the sessions between two.
  updateStrategy:
    rollingUpdate: {maxSurge: 0, maxUnavailable: 1}
  template:
    metadata:
      labels: {app: holdfast}
    spec:
      hostNetwork: true
      automountServiceAccountToken: false
      containers:
        - name: daemon
          image: localhost/holdfast:0.6.0
          securityContext:
            capabilities: {drop: [ALL], add: [SYS_ADMIN, NET_ADMIN]}
          # Twice what `holdfast check` says, since an upgrade builds new tables beside the old.
          resources:
            limits: {memory: 2Gi}
          readinessProbe:
            exec: {command: [holdfast, status]}
            timeoutSeconds: 5
          volumeMounts:
            - {name: config, mountPath: /etc/holdfast}
            - {name: socket, mountPath: /run/holdfast}
            - {name: state, mountPath: /var/lib/holdfast}
      volumes:
        - {name: config, configMap: {name: holdfast}}
        - {name: socket, hostPath: {path: /run/holdfast, type: DirectoryOrCreate}}
        - {name: state, hostPath: {path: /var/lib/holdfast, type: DirectoryOrCreate}}
---
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: gateway
spec:
  selector:
    matchLabels: {app: gateway}
  # The new pod stands by beside the old one for this long, so allow for reading the store.
  minReadySeconds: 30
  updateStrategy:
    rollingUpdate: {maxSurge: 1, maxUnavailable: 0}
  template:
    metadata:
      labels: {app: gateway}
    spec:
      # Declare no ports, or the scheduler will not put two of these pods on a node.
      hostNetwork: true
      automountServiceAccountToken: false
      # So that the standby can tell a frozen gateway from one that waits for a processor.
      shareProcessNamespace: true
      terminationGracePeriodSeconds: 5
      initContainers:
        - name: folders
          image: localhost/holdfast:0.6.0
          # The gateway starts although one of the disks is dead.
          command: [sh, -c, "chown 7000 /store /mirror; chmod 700 /store /mirror; true"]
          volumeMounts: &mounts
            - {name: socket, mountPath: /run/holdfast}
            - {name: store, mountPath: /store}
            - {name: mirror, mountPath: /mirror}
      # Whichever starts first serves. The other takes over at once after a crash, whereas the
      # kubelet may wait longer than the hold time before it restarts a container.
      containers:
        - name: first
          image: localhost/holdfast:0.6.0
          command: &gateway [holdfast-gateway, --standby, --listen, "0.0.0.0:7000", --workers, "4",
                             --dir, /store, --mirror, /mirror]
          securityContext: &unprivileged
            runAsUser: 7000
            runAsGroup: 7000
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts: *mounts
        - name: second
          image: localhost/holdfast:0.6.0
          command: *gateway
          securityContext: *unprivileged
          volumeMounts: *mounts
      volumes:
        - {name: socket, hostPath: {path: /run/holdfast, type: DirectoryOrCreate}}
        - {name: store, hostPath: {path: /var/lib/gateway, type: DirectoryOrCreate}}
        - {name: mirror, hostPath: {path: /var/lib/gateway-mirror, type: DirectoryOrCreate}}
